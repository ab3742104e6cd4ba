# A Java transaction's scan showed its own triggers

**Group.** A rule missed a path or another feature.

**Found by** a model, while it gave `deleteRow` [internal keys](import-revives-deleted-rows.md).

**Cause.** A scan merges the transaction's own writes into what the nodes send, and took a trigger for a key of the default table.

**Fix.** It takes only users' keys.

**Test.** `MovingInTest.aScanShowsNoneOfItsTransactionsTriggers`.
