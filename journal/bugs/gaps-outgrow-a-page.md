# The gaps of a scan or a backup had no bound

**Group.** Memory or size had no bound.

**Found by.** A model, by reading the code.

**How it showed.** In the simulator, a page of 20 KB had 72 KB of undecided keys. One transaction can lock 64 MiB of keys, which no frame holds. It was not run on real processes.

**Cause.** A page listed every undecided key up to its end. A part of a backup kept them all on the heap, and sent them in one message.

**Fix.** A page ends where its gaps fill it, and the next goes on from there. The parts of a backup share 4 MiB of keys by the size of their ranges. A part with more lists one range that covers all of its gaps, and still saves every key that it can read.

**Test.** `LongReadsTest.aPageEndsWhenItsGapsFillIt` and `PartGapsTest`. Both failed on the size without the fix.

**Cost.** Such a range names more than is missing. No change of format.
