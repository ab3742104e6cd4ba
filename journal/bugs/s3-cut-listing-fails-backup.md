# A listing that broke off failed a backup

**Group.** A library or the system did something unexpected.

**Found by** a model tester, on 0.3.0.

**How it showed.** The backup exited 3 at once with "Could not parse XML response".

**Cause.** The SDK reports a broken XML body as one that doesn't parse, and tries no second time.

**Fix.** Any call is repeated if its XML failed for an `IOException`.

**Test.** `S3FaultsTest.aListingThatBreaksOffIsAskedForAgain` failed without the fix. The script now exits 0.

**Cost.** None.
