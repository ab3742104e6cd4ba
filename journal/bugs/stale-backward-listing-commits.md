# A transaction commits from a stale backward listing

**Group.** A library or the system did something unexpected.

**Found by** a model tester, on real nodes. Its script showed it only once.

**How it showed.** Serializable transactions listed a row backwards, got values that were over a minute out of date, wrote from them, and committed. Accounts that were owed nothing were paid.

**Cause, fix and cost.** As for [overwritten values](backward-listing-gives-old-values.md). The commit's check was right to pass, since nothing had changed after the transaction's start.

**Test.** `ReadsBesideErasureTest.pruningBringsNoOverwrittenValueBack` makes the wrong listing every time without the fix. No test goes on to the commit.
