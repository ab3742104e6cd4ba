# A stopped deletion kept deleted names on the disks

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes. A deletion of 200,000 rows was stopped, and then run to its end. After twice the deadline of erasure, a deleted row's name was still in the nodes' files.

**Cause.** A stopped deletion records how far each node had come, by 128 bytes of the key. Every node keeps that record until 1,024 later jobs have ended.

**Fix.** The record has only the key's position, which is a hash of its row. To keep the column would not do, since columns are names too.

**Costs.** If a recovery brings such keys back, the row in which a node stopped is in doubt as a whole. Before, its deleted columns were deleted again.

**Test.** `SweptSpansTest`, which failed without the fix. `RevivedKeysFaultsTest` now expects that doubt.

**What it leaves.** Records that 0.7.0 wrote keep their names, and every sweep's record has its prefixes.
