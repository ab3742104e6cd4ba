# `--keep` freed nothing in an S3 bucket with versioning

**Group.** A library or the system did something unexpected.

**Found by** a model, in a review of 0.6.0. SeaweedFS then showed it.

**How it showed.** Dropped points vanished from listings, but all their bytes stayed, deleted keys included. Nothing said so.

**Cause.** A deletion without a version only adds a marker.

**Fix.** Once a deletion's answer shows a marker, `S3Versions` also deletes the versions of each file that is dropped. A bucket without versioning sees no new kind of request, and needs no new right.
If that is refused, and no lifecycle rule expires the place's noncurrent versions, `status` says that no space is freed, and names the rights. The rule is asked for because Object Lock always refuses, and its users would have had an alert for ever.

One sweep of all noncurrent versions under the place would have been shorter, and would have cleared what 0.6.0 left. But it would also destroy the only copy of a live file that somebody had deleted by mistake, which is what versioning is for.

**Test.** `S3BackupTest.droppedPointsFreeTheirRoomInABucketWithVersions`, against SeaweedFS, fails on 0.6.0. `S3FaultsTest` has the refusal, against a mock. Amazon's own S3 was not tried.

**Cost.** In such a bucket, a listing for each dropped file or folder, and two more requests for each file.
