# A restore that failed left the cluster on lz4

**Group.** A rule missed a path or another feature.

**Found by** the author's own doubt, and shown by a model tester before the release. After a damaged `lz4` backup had been refused, the cluster no longer used zstd. A `zstd` backup would then have been refused too.

**Cause.** The command changed the parameter before it submitted the job, and nothing undid that.

**Fix.** The plan says whether the backup has zstd, and the control group changes the parameter in the same change of the table that opens the buckets.
For the command to do it afterwards would have left a moment in which programs write zstd, and for ever if it died.

**Test.** `CompressionTest` and `RestoreFaultsTest.theClusterGetsTheBackupsCompressionOnlyAsItOpens` failed without the fix.
The fix broke `PointChoiceTest`, which only the full CI showed: it makes a plan by hand, and that did not yet say that its backup has zstd.
