# A recovery brought back all keys that a stopped deletion had taken

**Found by** a model, by reading. The simulator showed it.

**How it showed.** A survivor that had missed a `delete` had all its keys again, if that had been stopped, however far it had come.

**Cause.** Only finished deletions were repeated. We had reasoned that only the lost replicas knew what a stopped one took. But the table has the position below which it was done.

**Fix.** From feature level 6 a recovery hides and repeats it below that position. So it does with a running one that a rebuilt control group stops.

That still brought back a bucket that was half done, and whole ones above the position. But their leaders knew. So while a deletion stops, each node reports what it has done, to the key, and the table keeps that (`SweptSpans`).

**What is left.** Keys come back if no report of them arrived during the stop, as when their leader was lost or had handed over. [No fix exists](../what-a-lost-bucket-gets-back.md#what-is-left) for the last of those.
The table keeps 256 spans, and 128 bytes of each one's end. All starts at 0 again if the sweep starts over. The last pass of a dropped rule is not repeated.

**Test.** `RevivedKeysFaultsTest.aStoppedDeletionKeepsTheBucketsThatItHadFinishedAndNoOthers` and the next two, `SweptSpansTest`, and two in `DeletionsTest`. The plants are `recovery-forgets-stopped-deletion`, `recovery-completes-stopped-deletion`, `stop-forgets-swept-spans` and `stop-takes-counted-for-swept`.

**Cost.** `SweepTask.below` and `within`, `swept` in the plan and the report, a few more changes of the table during a stop, and one more pass after a recovery for each such deletion.
