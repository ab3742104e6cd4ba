# An older file of S3 keys was not read

**Group.** A library or the system did something unexpected.

**Found by** a model tester, on 0.3.0.

**How it showed.** After `mv` had put an older file in place, the node kept signing with the former keys.

**Cause.** The SDK reloads only a file that was modified after its last load.

**Fix.** The file is read for each request.

**Test.** `S3FaultsTest.aFileOfKeysMayBeReplacedByAnOlderOne` failed without the fix. The script now exits 0.

**Cost.** One small read for each request to S3.
