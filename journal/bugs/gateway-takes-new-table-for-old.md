# A gateway's commit took effect again in a table of the same name

**Group.** Two cases were taken for one.

**Found by** a model tester, on real processes.

**How it showed.** After a table was dropped and created again, a repeated commit wrote a second time. If it also had a key in another table, it got 409 although it had committed. A scan's next page was empty and the last, and a read at the old snapshot found nothing.

**Cause.** A name was trusted for an identity. Java keeps a table's id, but each HTTP request looks its name up, and the receipt is named after the ids.

**Fix.** A request that names a snapshot gets 410 for a table that was created after it.

**Test.** `GatewayTest.aSnapshotOfADroppedTableIsNotTakenForOneOfItsSuccessor`.

**Cost.** One more question to a node when a gateway first meets a name.
