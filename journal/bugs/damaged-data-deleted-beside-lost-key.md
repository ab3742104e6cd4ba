# Data that was set aside goes though it has a lost key

**Group.** Damage cost more than it had to.

**Found by** asking whether a lost block of the log can cost a last copy.

**Cause.** That node's folder goes to `damaged/`, and the node says that it has no rows. If both other replicas are damaged in a key, they call it lost, and refill the node with the hole.
The bucket then counted as refilled, so `damaged/` was deleted after 18 hours, or at once on a full disk.

**Fix.** A bucket with a hole counts neither as refilled nor as safe without the node. `node rescue` can read the key meanwhile.

**Test.** `ReserveTest.damagedDataStaysWhileTheOthersHaveLostAKey`.

**Not covered.** On a full disk it [still gave way](damaged-data-goes-on-a-promise.md) if nobody had met the others' damage yet.
