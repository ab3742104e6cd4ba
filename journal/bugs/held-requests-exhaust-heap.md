# A client that did not read its answers ended a small node

**Group.** Memory or size had no bound.

**Found by.** A model, by reading the code. Then on real processes.

**How it showed.** One connection asked 13,000 times for a value of 6 KB under a key of 16 KB, and read nothing. The node of 512 MiB ran out of heap.

**Cause.** A request whose large answer has no room waits in `AnswerFlow`. Those were bounded only by their number.

**Fix.** They are bounded by `backlog-bytes` too. Beyond that the answer is `OVERLOADED`, and the client asks again.

**Test.** `AnswerFlowTest.waitingRequestsAreBoundedByTheirBytesUntilTheyAreServed`: without the bound, the request beyond it was held.

**Cost.** None measured.
