# A full node gave up nearly current replicas, and one death then stopped their buckets

**Group.** Disk space was not counted or not freed.

**Found by** a model tester, on ad753a2c.

**How it showed.** A tenth of the keys was deleted, and the full node deleted its replicas. When another node died, it needed whole snapshots in place
of a few KiB of log, and had no room. That was so with a hold and without.

**Cause.** The fix for [a full follower](full-follower-stays-full.md) gave a replica up once its bucket had shrunk by 1/32, and assumed that this
frees enough for the new copy.

**Fix.** It does so only once the bucket has shrunk by a third, and not while a hold keeps old versions. A death between that and the new copy still
stops those buckets until there is room for it.

**Test.** `ReserveTest.itKeepsThemAfterATenthIsDeleted` and `itKeepsThemWhileAHoldWouldKeepTheirSpace` each failed without its part of the fix.

**Cost.** Deleting less than a third frees nothing on a full node that the others have left behind.
