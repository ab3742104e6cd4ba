# A backlog made all restore points unreadable for 0.6.0

**Group.** Two releases met.

**Found by** a tester, a model, on real processes, before the release.

**How it showed.** An upgraded cluster stays at lz4 so that programs of 0.6.0 can read what it writes. That release's `backup --list` and `export --from-backup` worked until an observer fell behind.
Then they, and its `restore`, said "the backup is damaged: ... is of a later release, or is no catalog". That also hid the points which 0.6.0 itself had written.

**Cause.** Points [borrowed notifications](backlog-fills-place.md) from feature level 7 on. That level says that no node of 0.6.0 is left, and nothing about other programs.

**Fix.** Points borrow only in a cluster that uses zstd, which is how an operator says that no such program is left. With a backlog of 5,010 and lz4, the commands of 0.6.0 now list, check, export and restore the new points.

Hiding the loans from 0.6.0 was no option: its restore would then lose the borrowed notifications without a word.

**Test.** `BacklogInPointsTest.noPointBorrowsWhileTheClusterStaysReadableForTheLastRelease`.

**Cost.** While a cluster uses lz4, each point stores the whole backlog, as in 0.6.0.
