# A redefined observer was told of commits from before the drop

**Found by** a tester (a model), on real nodes.

**How it showed.** A transaction triggered 100,000 keys. After it, the observer was dropped and defined again, and had up to 5,772 notifications.

**Cause.** Some of the transaction's locks were committed only after the new definition, and notified whoever had the name.

**Fix.** `drop` returns after a survey, and [surveys now settle locks](backlog-omits-committed-changes.md). That includes every lock that started before a drop.

The other plan was that replicas skip a commit whose timestamp is below the drop's. It was not built: a bucket stamps a drop after applying it, perhaps together with the new definition, so a backfill's first triggers could be lost. It also needed a new command in the log.

**What is left.** A definition that does not wait for `drop` to return, or follows one that timed out, can still get such notifications: `ShelfFaultsTest.norIsOneThatIsDefinedBeforeTheDropReturns`.
A cure would have replicas mark the locks that they hold at a drop, which takes a new command in the log.

**Test.** `ShelfFaultsTest.aRedefinedObserverIsNotToldOfACommitFromBeforeTheDrop`.

**Cost.** `drop` waits for those locks' commits.
