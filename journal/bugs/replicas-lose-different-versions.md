# Replicas that have lost different things can't mend each other (partly open)

**Found by** reasoning, when mending was designed.

**How it showed.** In a simulation, each of three replicas lost another version of one key. All three versions counted as lost, though each had two sound copies.

**Cause.** A donor gave nothing of a key that it had a hole in.

**Fix.** A donor [gives what comes after its own hole](old-hole-takes-newer-value.md). If that reaches as far as the asker's, it still gives the one version with which the asker's hole ends.
The asker takes it only if its own tables still list that version, and its hole then ends just before it.
It first waits for any replica that has not answered, since that may have the whole history.

**Test.** `LargeMendsTest.replicasThatHaveEachLostAnotherVersionGetAllOfThemBack`.
The fix made an older test read a key that it had destroyed on all replicas: a restart had replayed the value into the simulated rows. Real rows pass over such a version, and the simulated ones now do too.

**Cost.** Each replica is asked twice about a key that is lost.

**Still open.**

- Versions before the oldest damaged one stay unreadable, and `status` shows the key as lost until the safe point has passed them. A hole does not record whether only values are missing, so nothing proves that list of versions whole.
  Recording that would cure it, and changes the stored form of holes. It was not tried.
- Tables' holes over the same keys and commits, and a table's hole whose only sound replica is behind. [No mend can decide those](../mends-of-any-size.md#what-no-mend-can-do).
- A sweep waits at a lost stretch, and a rewind at a lost value. That was not tried either.

`LostRowsTest` has a test for each, which is expected to fail.
