# A sweep that waited for a refill did not act on its keys

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real nodes.

**How it showed.** A backfill that was ordered while a bucket awaited its data notified of 1,496 keys of 2,000, and exited 0. A `delete` removed all 2,000,
but counted 1,496, and observers never heard of the rest.

**Cause.** Refilled keys commit at the refill's timestamp, so a sweep took them for newer than itself. For a deletion, the bucket made up for that by
leaving them out as it loaded, which notifies nobody.

**Fix.** A running backfill, or a running deletion that began after the backup, records the refill's timestamp and acts on keys with just that commit too.
It starts a new round, so that no node with an older table reports the bucket as done. A refill leaves out only the keys of deletions that have ended.

**Test.** `LostSweepsFaultsTest.aBackfillThatWaitsForARefillNotifiesOfItsKeys` and `aDeletionThatWaitsForARefillDeletesItsKeysAsAnyOthers` counted 0 keys without the fix.
`aRefillKeepsTheKeysOfADeletionThatIsStopped` now stops the deletion by its newest round, as the client does.

**Cost.** `SweepPlan.refills`, from feature level 4. Such a sweep passes over all buckets again, and the keys can be read until it gets to them.
A backup that is taken during such a backfill may notify of a few keys more than it owes.
