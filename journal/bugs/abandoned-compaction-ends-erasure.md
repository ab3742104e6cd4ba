# One abandoned compaction ends erasure

**Group.** A library or the system did something unexpected.

**Found by** a model tester, on 0.3.0.

**How it showed.** Another program took most of the disk for a second. From then on the node erased nothing and freed no deleted space, and its health stayed good.

**Cause.** RocksDB abandons a manual compaction by setting the `canceled` flag in the caller's options, and never clears it. `Compactor` kept one set of options for its life.
And nothing but a gauge watched the deadline.

**Fix.** Each compaction gets its own options. A node whose oldest range has waited for longer than `erase-millis` fails `/health` and `status --check`, and an alert watches that.
It has a quarter of that time after a start to catch up, or a cluster that was down for a day would drop out of its load balancer.

**Test.** `CompactorTest.erasureGoesOnAfterACompactionWasAbandoned`: without the fix the next step was put off too. `ErasureTest` and `DiagnosisTest` cover the deadline.
On real processes the secret was gone 21 s after its deletion, and a node with no room said that it was late.

**Cost.** One new field in a node's condition, which older programs ignore.
