# A start on another node's folder gives it more loops

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on 0.5.0.

**How it showed.** A node with `--loops 2` was started on the folder of one with `--loops 1`. It said "Nothing was changed", and the owner no longer started.

**Cause.** The folder grew before the replay, and only a replay tells whose it is. Its note of the memory was overwritten as early.

**Fix.** Before a folder grows, its loops are replayed and closed again. The note is written after the replay. A file with the owner's address would be quicker, but older folders lack it.

**Test.** `LoopsTest.anotherNodesFolderGetsNoLoops` failed without the fix. The script that showed the bug passes.

**Cost.** One more replay at a start that raises `--loops`.

**Not covered.** A folder of another cluster's node with the same address still grows, since only the network shows that mistake. `LoopsTest.norDoesThatOfAnotherClustersNodeWithTheSameAddress` is expected to fail. A wrong start by a newer release still raises the folder's format, so its owner needs that release too.
