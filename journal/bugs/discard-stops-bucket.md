# A full node gave up replicas under a hold, and one death then stopped their buckets

**Found by** a model tester, on ad753a2c.

**How it showed.** A tenth of the keys was deleted. The full node deleted its replicas, which freed nothing under the hold. When another node died, it
needed whole snapshots in place of a few KiB of log, and had no room.

**Cause.** The fix for [a full follower](full-follower-stays-full.md) assumed that giving up a replica frees its space.

**Fix.** It keeps its replicas while a hold keeps old versions. Without one, a death before the new copy still stops those buckets until the space is
back, and an open snapshot can delay that.

**Test.** `ReserveTest.itKeepsThemWhileAHoldWouldKeepTheirSpace` failed without the fix.

**Cost.** None.
