# A stopped sweep's count was short after a crash

**Group.** A record was missing or forgotten.

**Found by** a model, by reading. It was a known issue.

**How it showed.** On real processes, a stop said 116,590 keys where 117,990 were gone.

**Cause.** For unfinished buckets, [the count](sweep-count-after-crash.md) came from the nodes' memory.

**Fix.** [A stop reads the buckets' ledgers](../deletes-that-stay.md#a-stop-reads-the-ledgers). Where it can't, the count is marked as a lower bound.

**Test.** `SweepCountFaultsTest.oneThatIsStoppedAfterACrashCountsAllThatItDid` and its neighbour, which fail without the fix. Seeds check every stopped sweep's count, and seed 68 caught the plant `sweep-stops-without-ledgers`.

**Cost.** One read for each unfinished bucket. A stop takes 4 s more beside a bucket without a quorum, or a leader of 0.4.0.

**Not covered.** A rule that is dropped during a pass, and a rewind that fails for a bucket's history, always give a lower bound. A control leader of 0.4.0 counts as before.
