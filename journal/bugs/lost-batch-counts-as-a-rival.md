# A feed's only reader lost its batch, and its work, to a dead one

**Group.** Two cases were taken for one.

**Found by** a model tester, on a real node, before any release had it. A reader was killed, and its successor began a long batch. The node restarted over a minute later, and the successor was told that another reader had taken over.

**Cause.** The cluster goes back for a [lost batch](../lost-batches.md) by an acknowledgement of its own, which a new leader took for a rival's. Nor did that leader know how far back the lost batch reached, so the successor's acknowledgement would have moved nothing, even after a first copy of all keys. For the same reason `Batch.next` began again from the feed's position.

**Fix.** Only a client's acknowledgement costs a reader its rows. Each part records where its lost batches were taken, and both an acknowledgement and `next` go on from there.

**Test.** `FeedFaultsTest.aLongBatchKeepsItsRowsAndItsWorkThoughItsPredecessorIsLostAndLeadersChange`. None covers `next`, which asks the same function.

**Cost.** Nine bytes for such a part.
