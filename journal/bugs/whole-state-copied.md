# Sending, installing or rebuilding a bucket copied all its locks

**Group.** Memory or size had no bound.

**Found by** a model, by reading. For installing it was a known issue.

**How it showed.** A node of 512 MiB with 64 MB of locks in one bucket had no room for their second and third copy.

**Cause.** The sender encoded the whole state at the start, the receiver copied it into one array to parse it, and `Rebuilder` encoded and parsed it twice.

**Fix.** `UnsentState` encodes locks as they go, and those that only a transfer keeps count against the locks' room. `States` parses from the pieces.
A rebuilt bucket takes over its predecessor's locks. Its record still ended the next start, beside the old locks and the replayed entries,
so a replay now drops those entries when it has many locks or meets a long batch.

**Test.** `FullHeapTest.aBucketIsRebuiltWithTheLargestTransactionsLocks`: without the fix the survivor ran out of heap. `theLargestTransactionsLocksAreSentAndLoadedAgain` sends and installs
such a bucket, but that step of it passed without the fix too.

**Cost.** None in format. The receiver still has the encoded state beside the locks until it is logged. After such a replay, replicas that lag
behind this node get snapshots.
