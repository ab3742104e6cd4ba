# Closing a Python store reported committed transactions as plain errors

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes.

**How it showed.** One thread closed a store that had `on_slow`, while others committed. Of 240 calls that got `RuntimeError`, with no handle, 116 and 171 had committed.

**Cause.** `Cluster.now` raises once the store is closed. `Cluster.call` asked it for the timeline after each answer, before it had noted that the commit was in doubt, and even if the answer was a success.

**Fix.** Once a call has begun, it reads the loop's clock directly. That also covers its pauses between tries.

**Test.** `test_closing_the_store_leaves_a_commit_that_was_sent_unknown` in `test_on_slow.py`.
