# A backup during an upgrade loses a running backfill

**Group.** Two releases met.

**Found by** a model tester, on the fix for a restore that loses a backfill.

**How it showed.** With one node of three upgraded, a backup during a backfill checked as whole, and its restore had 102,918 of 150,000 notifications.

**Cause.** Workers of 0.3.0 ignore the backfills in their orders, and report success.

**Fix.** Below feature level 4 such a backup is refused before it claims its place.

**Test.** `BackfillTest`, written with the fix. The tester's script failed without it.

**Cost.** No backup while a backfill runs in a cluster that is being upgraded.
