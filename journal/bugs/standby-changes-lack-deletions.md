# A standby's changes lacked the deletions from before its first copy

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes of 0.5.0.

**How it showed.** `changes --from T` said "complete" and left out a key that was deleted between T and the first copy.

**Cause.** Only the later of the two snapshots was checked against what the standby has.

**Fix.** Both must be [snapshots that it has copied](standby-snapshot-lacks-commit.md).

**Test.** `StandbyFaultsTest.itListsNoChangesFromBeforeItsFirstCopy`, which failed without the fix.

**Cost.** At a standby, `--from` takes 0, or a timestamp or cursor of the standby. An age is refused.
