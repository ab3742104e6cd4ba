# A sweep's count was short after a crash, and a backfill notified twice

**Group.** A record was missing or forgotten.

## Found by

A model, in a test of 0.3.0.

## How it showed

A deletion of 600,000 keys reported 598,976 after a node was killed. All the keys were deleted.

## Cause

A node counted in memory, and reported later. After a crash the keys were gone, and were not counted again. A backfill changes no key, so it could not see what it had done.

## Fix

Each transaction's primary is now a *tally*: the deletion of an internal key that says how many keys it has. A backfill's triggers name their job in place of a start, so two that overlap conflict.
As those commit, each replica keeps a ledger for the job: the sum, and the last key notified. A sweep's page waits for such locks, skips what has been notified, and brings the sum at the bucket's end.
A split gives the sum to the upper half, and a step goes on from its last key, so the sum is always in a bucket that the node has yet to finish.

A row with the cursor and count lost: it needs a value that a split can't divide, and a second pass to delete it. A field in each prewrite and lock lost too, since it touches every transaction's path.

A sweep that is stopped or fails still has the nodes' own totals for its unfinished buckets, which can be short after a crash. `oneThatIsStoppedAfterACrashCountsAllThatItDid` is expected to fail, with 853 of 1,502. A stop would have to collect the ledgers, which was not tried.

## Test

`SweepCountFaultsTest`. Without the fix, deletions and a rewind counted 4,223 of 5,000, and a backfill notified 770 keys twice.

## Cost

From feature level 4: one more key in each of a sweep's transactions, a ledger in the bucket's state, and the log command `SWEPT` that ends it. A page with few matches is read partly twice. Speed was not measured.
