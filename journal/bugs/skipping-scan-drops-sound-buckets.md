# A skipping scan with a short timeout left out sound buckets

**Group.** A deadline was missing or wrong.

**Found by** a model tester. With a timeout of 5 s and 20 locked keys, it left out 91 keys of 1,000.

**Cause.** A page waited until a lock was 10 s old. The client timed out first, and took the bucket for silent.

**Fix.** The scan tells the node to wait for half of its timeout, if that is less. A node looks at a waiting call only about once a second, so with a patience under two such rounds it sends the call back at once, and the client asks again. Waiting the full 10 s would have broken the timeout instead.

**Test.** `LongReadsTest.aSkippingScanWithAShortTimeoutLeavesOutOnlyTheLockedKey`, for the node's part. It failed without the fix.

**Cost.** With a timeout under 20 s, such a scan gives up on a locked key sooner. Nodes of 0.5.0 ignore the field.
