# Waiting reads were counted, but not their keys

**Group.** Memory or size had no bound.

**Found by** a model, by reading.

**How it showed.** It was not seen to end a node. The 13,000 reads that a small node lets wait would take its whole heap with keys of 16 KiB.

**Cause.** `Admission` counted the bytes of prewrites alone.

**Fix.** What reads have beyond 512 bytes each is bounded by `backlog-bytes`. Short reads are not refused for it.

**Test.** `LongReadsTest`. Without the fix it let too many reads wait.

**Cost.** Each read's size is worked out. Not measured.
