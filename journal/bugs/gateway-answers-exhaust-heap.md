# Large answers exhausted a gateway's heap

**Group.** Memory or size had no bound.

**Found by** a model tester, on real processes.

**How it showed.** With a heap of 512 MiB, 10 reads of 56 MiB, 4 reads of 32 large keys, 50 scans, or 100 callers that never took their 8 MiB all ended in `OutOfMemoryError`. The store started anew, which failed the other callers' requests too, and one request was never answered.

**Cause.** Only requests' bodies were counted. A read also fetched 32 values of up to 8 MiB before it looked at their size, and a body of empty keys took 20 times its size once parsed.

**Fix.** A request's share of an eighth of the heap now also counts what is fetched for it, until the answer has left. A scan first waits for room for its read-ahead. A read begins with 4 keys. JSON has a limit on its tokens. The first 16 KiB of each request are free, so that large ones can't keep small ones out.

**Test.** `GatewayTest.answersThatNobodyTakesFillOnlyAPartOfTheHeap`.

**Cost.** One more round trip for a read of over 4 keys. Values are counted only once they have come, so a run of large ones after small ones can still overshoot.
