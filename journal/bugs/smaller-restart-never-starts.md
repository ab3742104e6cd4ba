# A node with less memory crashes at every start

**Found by** a model tester, on 0.4.0.

**How it showed.** A node of 4 GiB was killed with 45,000 locks on keys of 4 KB, and started with 512 MiB. Each start ended with a full heap and exit code 3, so systemd would have tried for ever.

**Cause.** Locks live on the heap, and a replay can refuse none. Nothing compared the folder with the new memory.

**Fix.** The folder notes its `--memory`. With less, a second process first replays it in three quarters of the heap. If that runs out, the node exits with 2, names the memory
that it had, and says how to get down from there. [The options and figures](../surroundings.md#less-memory).

**Test.** `FullHeapTest.aNodeWhoseLocksDoNotFitInLessMemorySaysWhatItNeeds` failed without the fix.

**Cost.** One more replay, at the first start with less memory.

**Not covered.** The node still can't serve such a folder in the smaller memory. A folder that no node of 0.5.0 has opened has no note, nor has one whose disk was too full for it, and they crash as before.
A smaller `-Xmx`, or a container's limit below an unchanged `--memory`, is not noticed.
