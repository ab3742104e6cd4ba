# A burst of large values killed every node of a small standby

**Group.** Memory or size had no bound.

**Found by** a model that tested the standby on real processes.

**How it showed.** The source took 80 values of 8 MiB from six threads. All three nodes of its standby, with 512 MiB each and 96 buckets, ran out of heap.

**Cause.** In a short round a node fetched 32 pages at once, since those are small as a rule. But a page holds at least one value, and is copied twice on its way into the log. The heap was 208 MiB.

**Fix.** The number of pages follows `backlog-bytes`, which follows the heap: 2 on the smallest node, and 30 at the default. The same burst then left the standby about 8 s behind, and all nodes up.

**Test.** `CopySlotsTest` has the bound. It came with the fix, and was not seen to fail. The burst was run by hand, once before and twice after.

**Cost.** A small node with many buckets needs more round trips for a round, so it lags more behind a distant source. That was not measured.
A source that could answer "too long" to a short request would avoid it.

**Not covered.** One of the three dead nodes ran out of heap again as it started on its old folder, with the fix. The likely cause is the log that it had taken without the bound, but that was not traced.
With the bound, all three nodes were later killed in the middle of the same burst. They started again and caught up, in one run. Another run killed all three twice, with the same result. No release wrote such a log.
A later run on 870b9601's code had three nodes of 512 MiB, 96 buckets and 84 values of 8 MB. All three were killed three times, with 150 to 370 MB in their folders. None ran out of heap, and all values arrived.
