# A snapshot replaces the last sound copy of a key (open)

**Found by** `lhstore chaos`, with bits flipped on two nodes and faults on top.

**How it showed.** Two replicas were damaged in one key. The third had been paused for 11 s, and needed a snapshot. The leader called the key lost, a scan was refused, and the snapshot then put the hole in place of the sound copy.

**Cause.** A replica that far behind is [no donor](../mending.md), and is not waited for, since it could never catch up.

**Fix.** None. Such a replica could give the versions up to the hole's timestamp, if it has applied that far.

**Test.** `MendFaultsTest.aSnapshotDoesNotReplaceTheLastSoundCopy`, which is expected to fail. Two damaged copies of three are beyond the promise,
so `chaos` now puts other faults only on top of one damaged node. It still damages two at once, without those.

**Cost.** None.
