# A gateway's caller could delete reserved rows

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes.

**How it showed.** A `DELETE` of a reserved row got 200. A commit with such a key that had changed asked the nodes in a loop for 30 s, and got 503.

**Cause.** The client refuses only puts of those rows, since it deletes them itself. But such a deletion is a receipt, so a caller could make a commit seem done. Lists of changes hide the rows, so a suspicion was never settled.

**Fix.** The gateway refuses every key in a reserved row.

**Test.** `GatewayTest.nobodyWritesAReceipt`.

**Cost.** None.
