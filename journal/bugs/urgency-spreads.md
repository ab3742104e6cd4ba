# One conflict made the frames between busy nodes urgent for good

**Group.** Two cases were taken for one.

**Found by** a model, which doubled the spacing of syncs under `crawl` and saw as many syncs as before: 0.15 a commit.

**How it showed.** Only as cost. An urgent frame ends a loop's waits for 3 ms, and may skip the gap between writes.

**Cause.** Only the frame said that it was urgent. Its receiver took all of its appends for urgent, and so marked the frame with their acknowledgements. Under load that frame has the receiver's own appends too.

**Fix.** Each Raft message says so itself. The same load then took 0.11 syncs a commit.

A transaction was also urgent whenever it held a turn, as each rerun does. It now is only if others queue behind it.

**Test.** `HasteTest`.

**Not covered.** A coordinator still takes every thin client's turn for urgent, since it does not hear the grant again.
