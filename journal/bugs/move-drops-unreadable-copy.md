# A move drops the last copy while a follower can't read it

**Group.** Damage cost more than it had to.

**Found by** a model tester, on four real nodes.

**How it showed.** A value had a wrong byte on two replicas, and its sector failed for a while on the third. That node was drained. When its disk read again, the value was gone.

**Cause.** A snapshot waited only for its sender's own unreadable values. To the leader, a follower's looked damaged for good.

**Fix.** A replica that may read the value again answers `UNABLE`, with its hole's bounds. The asker then treats the key as if its own disk might.

**Test.** `OnlyCopyTest.norAFollowersIfTheOtherCopiesAreSpoiled`.

**Cost.** The bucket sends no snapshot until the value can be read, or its key is written again.
