# One empty answer from S3 failed a backup

**Group.** A library or the system did something unexpected.

**Found by** a tester, a model, on real processes behind a proxy.

**How it showed.** The end of a multipart upload got a 200 with no body, and was not carried out. The backup failed with "is not the same place for every node".

**Cause.** The SDK takes that for success, though only the body tells the outcome.

**Fix.** Without an ETag, the node looks for the file, and ends the upload again if it is not there.

**Test.** `S3FaultsTest.anUploadWhoseEndGetsAnEmptyAnswerIsEndedAgain`.

**Cost.** One listing for each large file, on a server that gives no ETag.
