# A silent way to S3 at one node stopped all restore points

**Group.** No way round a silent node or a cut link.

**Found by** a tester, a model, on real processes.

**How it showed.** One node's proxy was paused. No point came for minutes, and `status` gave no reason.

**Cause.** Each point waited for that node's part, and a request to S3 is tried for five minutes.

**Fix.** `FolderWatch`, which gives up on a mount that hangs, now also watches the S3 bucket of a continuous backup. While work stands still, it asks for an empty listing.
If that has no answer for 30 s, the node gives up its parts and the job, and takes no more until the listing ends.

A second copy of each slow part was not built: every point would have waited for it, and it does nothing for the node that carries the job.
Other backups keep their five minutes, since nobody tries them again.

**Test.** `FolderWatchTest.aSilentS3EndsOnlyTheWorkThatIsTriedAgain`.

**Cost.** One listing every 10 s between points. A merge starts over after 30 s without S3, where it outwaited 300. While the silence lasts, one point in five minutes is 40 s late.
