# A node with less memory crashes at every start

**Group.** Memory or size had no bound.

**Found by** a model tester, on 0.4.0.

**How it showed.** A node of 4 GiB was killed with 45,000 locks on keys of 4 KB, and started with 512 MiB. Each start ended with a full heap and exit code 3, so systemd would have tried for ever.

**Cause.** Locks live on the heap, and a replay can refuse none. Nothing compared the folder with the new memory.

**Fix.** The folder notes its `--memory` and its heap. With a smaller heap, a second process first replays it in three quarters of the heap. If that runs out, the node exits with 2, names the memory
that it had, and says how to get down from there. [The options and figures](../surroundings.md#less-memory).
A folder without a note is replayed in the whole heap, since a margin would refuse upgrades that can run. A `--memory` above the machine's or the container's is lowered to that, with a warning.
To refuse it would stop nodes that run today.

**Test.** `FullHeapTest.aNodeWhoseLocksDoNotFitInLessMemorySaysWhatItNeeds` failed without the fix. It also has a smaller `-Xmx`, and a folder without a note.
`StartTest` has a `--memory` above the machine's. No test ran in a container.

**Cost.** One more replay, at the first start with less memory, and at the upgrade from 0.4.0.

**Not covered.** The node still can't serve such a folder in the smaller memory. A folder without a note that only just fits may still run out of heap when it serves.
