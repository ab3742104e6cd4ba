# A folder's loops refuse less memory

**Group.** Damage cost more than it had to.

**Found by** reading: loops brought back a node that never starts again with less memory.

**Cause.** A folder keeps its loops, and each asked for the 512 MiB of the smallest node.

**Fix.** Only new loops need that. Those that a folder has divide the least memory for locks, the reading threads and the slots of recent writes. The rows keep 16 MiB for each loop.
Merging the loops' folders was not tried: each is a member with votes of its own.

**Measured.** One node with eight loops and 5 GiB was killed, and started with 512 MiB on two cores. It served 509 crawl transactions a second for 30 s with no wrong answer, and its resident memory peaked at 395 MiB. One run.
Bursts of 8 MB values from six threads all committed, but took it to 532 MiB, and to 575 MiB with four in a transaction. A container of 512 MiB would have killed it then.

So a node now refuses less memory than its loops' rows need, before it changes anything, and names the least: 608 MiB for eight loops. Heap and rows are then as in that run, which was not repeated.

**Test.** `LoopsTest.aFolderGetsMoreLoopsAndNeverFewer`, and `aFoldersLoopsFitTheMemoryThatItIsStartedWith`, which failed without the refusal.
