# A recovery brought back all keys that a stopped deletion had taken

**Group.** A rule missed a path or another feature.

**Found by** a model, by reading. The simulator showed it.

**How it showed.** A survivor that had missed a `delete` had all its keys again, if that had been stopped, however far it had come.

**Cause.** Only finished deletions were repeated. We had reasoned that only the lost replicas knew what a stopped one took. But the table has the position below which it was done.

**Fix.** From feature level 6 a recovery hides and repeats it below that position. So it does with a running one that a rebuilt control group stops.

That still brought back a bucket that was half done, and whole ones above the position. But their leaders knew. So while a deletion stops, each node reports what it has done, to the key, and the table keeps that (`SweptSpans`).

Keys still came back if no report of them arrived during the stop, as when their leader was lost or had handed over. From feature level 7 all the others that were due to it are [in doubt](../what-a-lost-bucket-gets-back.md#keys-in-doubt), and refused.
The table keeps 256 spans, each [to the row](stopped-deletion-keeps-names.md). All starts at 0 again if the sweep starts over. The last pass of a dropped rule is not repeated. Those keys are in doubt too.

**Test.** `RevivedKeysFaultsTest.aStoppedDeletionKeepsTheBucketsThatItHadFinishedAndNoOthers` and the next two, `SweptSpansTest`, and two in `DeletionsTest`. The plants are `recovery-forgets-stopped-deletion`, `recovery-completes-stopped-deletion`, `stop-forgets-swept-spans` and `stop-takes-counted-for-swept`.
For the doubt, `DoubtfulSweepsFaultsTest` and `RevivedKeysTest`, with `revived-keys-are-shown`, `revived-by-old-table` and `revived-by-stop-during-refill`.

**Cost.** `SweepTask.below` and `within`, `swept` in the plan and the report, a few more changes of the table during a stop, and one more pass after a recovery for each such deletion.
