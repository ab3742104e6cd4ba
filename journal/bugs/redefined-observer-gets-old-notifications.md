# A redefined observer was told of commits from before the drop

**Group.** Late, repeated or concurrent work.

**Found by** a tester (a model), on real nodes.

**How it showed.** A transaction triggered 100,000 keys. After it, the observer was dropped and defined again, and had up to 5,772 notifications.

**Cause.** Some of the transaction's locks were committed only after the new definition, and notified whoever had the name.

**Fix.** `drop` returns after a survey, and [surveys now settle locks](backlog-omits-committed-changes.md). That includes every lock that started before a drop.

The other plan was that replicas skip a commit whose timestamp is below the drop's. It was not built: a bucket stamps a drop after applying it, perhaps together with the new definition, so a backfill's first triggers could be lost. It also needed a new command in the log.

A definition that did not wait for `drop` to return still got such notifications. So from feature level 6, once any observer has been dropped, the control group takes a timestamp just before each new definition, and records it there.
Commits below it notify nobody, but for a combiner's additions, which outlive a drop. A backfill begins above it.
To mark the locks that a bucket holds at the drop lost, by reasoning: their transactions may commit after `define` has returned.

**Test.** `ShelfFaultsTest.aRedefinedObserverIsNotToldOfACommitFromBeforeTheDrop` and the two after it. The plant is `successor-hears-of-earlier-commit`.

**Cost.** `drop` waits for those locks' commits. Such a definition waits for the oracle, and has a field in the table.
