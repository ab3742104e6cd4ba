# One caller's stack overflow ended all of a store's snapshots

**Group.** A library or the system did something unexpected.

**Found by** a model tester. An observer followed a redirect loop by recursion. Other threads' commits then ended as unknown.

**Cause.** The overflow struck while the call was being handed to the network thread. A hand-over that is half done can't be trusted, so that thread was [given up](../lost-engines.md).

**Fix.** `StackRoom.require` goes at least 4 KiB deeper before each call, commit and rollback. So an overflow comes before anything has begun, and is the caller's alone.

**Test.** `LostEngineTest.aCallersStackOverflowHarmsNobodyElse` makes three kinds of call at every depth near the stack's end. It failed without the fix.

**Cost.** About 0.4 µs for each call, in a loop on a busy machine.

**What failed.** The probe alone did not pass the test. The lambda that closes a transaction was first used while the stack unwound, and linking a lambda takes far more stack than running it. It is now made with the transaction.

**Not covered.** A program whose very first transaction begins at the end of its stack loads classes there, and can still lose the thread.
