# A recovery brought back all keys that a stopped deletion had taken

**Found by** a model, by reading. The simulator showed it.

**How it showed.** A survivor that had missed a `delete` had all its keys again, if that had been stopped, however far it had come.

**Cause.** Only finished deletions were repeated. We had reasoned that only the lost replicas knew what a stopped one took. But the table has the position below which it was done.

**Fix.** From feature level 6 a recovery hides and repeats it below that position. So it does with a running one that a rebuilt control group stops.

**What is left.** Above the position, [only the lost replicas knew](../what-a-lost-bucket-gets-back.md#what-is-left). The position starts at 0 again if the sweep starts over. The last pass of a dropped rule is not repeated.

**Test.** `RevivedKeysFaultsTest.aStoppedDeletionKeepsTheBucketsThatItHadFinishedAndNoOthers` and the next, and two in `DeletionsTest`. The plants are `recovery-forgets-stopped-deletion` and `recovery-completes-stopped-deletion`.

**Cost.** `SweepTask.below`, and one more pass after a recovery for each such deletion.
