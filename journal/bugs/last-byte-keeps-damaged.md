# A node with no byte left may not delete `damaged/` (open)

**Found by** a model, trying to break the fix for [the refill that filled its disk](refill-fills-the-disk.md), on real processes.

**How it showed.** Another program filled the disk during a refill. `damaged/` stayed, although the other two nodes had all the data. The refill ended once that program's files were deleted.

**Cause.** From reading the code: free space is measured on the log's thread, which waits for room, so the node may never see that it is full. Its answers to leaders wait for the log too.
A leader says that it is safe without a node only while it hears that this node is full. The deletion also needs one of the bulk threads, and all of them may be waiting for room.

**Fix.** None. With a thread of its own for the deletion it still showed, so that was not kept. The node would also have to measure beside a stuck log, and to tell its leaders without it. That was not built.

**Test.** `known-issues/disks/last-byte-keeps-damaged.sh`, which is expected to fail. It is a race, and showed in two of three runs.

**Cost.** None.
