# Replicas that have lost different things can't mend each other (partly open)

**Group.** Damage cost more than it had to.

**Found by** reasoning, when mending was designed.

**How it showed.** In a simulation, each of three replicas lost another version of one key. All three versions counted as lost, though each had two sound copies.

**Cause.** A donor gave nothing of a key that it had a hole in.

**Fix.** A donor [gives what comes after its own hole](old-hole-takes-newer-value.md). If that reaches as far as the asker's, it still gives the one version with which the asker's hole ends.
The asker takes it only if its own tables still list that version, and its hole then ends just before it.
It first waits for any replica that has not answered, since that may have the whole history.

**Test.** `LargeMendsTest.replicasThatHaveEachLostAnotherVersionGetAllOfThemBack`.
The fix made an older test read a key that it had destroyed on all replicas: a restart had replayed the value into the simulated rows. Real rows pass over such a version, and the simulated ones now do too.

**Cost.** Each replica is asked twice about a key that is lost.

[Older versions](lost-value-hides-older-versions.md) and [sweeps](sweep-waits-at-lost-keys.md) have been fixed since.

**Still open.** Tables' holes over the same keys and commits, and a table's hole whose only sound replica is behind. `LostRowsTest` has a test for each, which is expected to fail.
[No mend can decide those](../mends-of-any-size.md#what-no-mend-can-do): two histories leave the same disks, and the replicas' union is right in one and revives a deleted key in the other.
[A table's filter and its count of entries](../mending.md#tables-repair-themselves) can't tell them apart. A digest of a bucket's newest versions could vouch for a union, but every write would have to read the version that it replaces, and no stored bucket has one.
