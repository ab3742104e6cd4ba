# A snapshot replaces the last sound copy of a key

**Group.** Damage cost more than it had to.

**Found by** `lhstore chaos`, with bits flipped on two nodes and faults on top.

**How it showed.** Two replicas were damaged in one key. The third had been paused for 11 s, and needed a snapshot. The leader called the key lost, a scan was refused, and the snapshot then put the hole in place of the sound copy.

**Cause.** A replica that far behind is [no donor](../mending.md), and was not waited for, since it could never catch up.

**Fix.** Only a voter that has no rows there, or was removed, counts as no help. So the snapshot waits, and the copy stays.

**Test.** `MendFaultsTest.aSnapshotDoesNotReplaceTheLastSoundCopy`, which failed before. Two damaged copies of three are beyond the promise,
so `chaos` now puts other faults only on top of one damaged node. It still damages two at once, without those.

**Cost.** That replica stays behind until the key is written again or an operator acts.

**Not covered.** It mended nobody. It has since learnt to [give single values](../mending.md#a-donor-that-is-behind).
