# Loads, and commits and rollbacks of long keys, were counted only by their number

**Group.** Memory or size had no bound.

**Found by.** A model, by reading the code.

**How it showed.** In the simulator, a leader without a quorum kept all of 40 rollbacks of 8 KB keys, with room for 100 KB. A node of 512 MiB admits 26,000 such requests, which can have twice its heap. It was not run on real processes.

**Cause.** `Admission` counted the bytes of prewrites and of long reads, and of nothing else.

**Fix.** Each stage has its own count. Loads count as prewrites do. Other requests to a bucket count beyond their first 512 bytes, so a short one is never refused for bytes, and no stage takes another's room.

**Test.** `LongReadsTest.soAreWaitingCommits`, which had rollbacks [while those waited](long-keys-kill-nodes.md): without the fix all 40 waited. Loads have no test of their own.

**Cost.** Beyond twice `backlog-bytes` of long keys, a commit or rollback is sent again later. Not measured.
