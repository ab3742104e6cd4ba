# A refill served half a transaction in a named table

**Group.** A rule missed a path or another feature.

**Found by** a model tester that read [the fix for the default table](refill-brings-half-a-transaction.md), and showed it on real processes. No release has that fix.

**How it showed.** Two buckets were refilled from the backups before and after a transfer. The rows showed 100 and 40, and no key was listed.

**Cause.** The rule for loaded keys names their commits in the form of a deletion of all keys, and was matched as one. A deletion is for one table.

**Fix.** That rule goes by the commit alone.

**Test.** `DoubtsBesideOtherWorkFaultsTest.soIsABackupsKeyInANamedTable` failed without it.

**Cost.** None but the refusals.
