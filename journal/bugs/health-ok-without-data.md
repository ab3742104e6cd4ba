# `/health` passed on a node that had no copy of its bucket

**Group.** A report or advice was wrong.

**Found by** a model tester, on 0.3.0.

**How it showed.** A restarted node had dropped its replica for a snapshot. `/health` gave 200, and a rolling restart that went by it took the bucket
down.

**Cause.** A node left replicas without a machine out of its description.

**Fix.** `Condition.copying` lists those that the table places on the node. They count as catching up, for `/health`, the metrics, `status` and `node
ready`. A move's target is not among them.

**Test.** `CatchUpFaultsTest.aNodeSaysThatItHasNoCopyUntilItsSnapshotIsWhole` and `ReadingsTest` were written with the fix, whose field they need. The
script failed before, and exits 0 now.

**Cost.** A new field. `/health` fails for as long as a snapshot takes.
