# On slow disks, the oracle's return to its preferred leader stopped all transactions

**Group.** Work starved, or waited in a circle.

**Found by** `SlowClusterFaultsTest.aSweepEnds`, when another change gave its seed a new course.

**How it showed.** With syncs of 700 ms and more, a commit timed out in a cluster with no other fault. The client had waited 20 s of its 30 for a timestamp.

**Cause.** An election had moved the oracle, whose new leader then handed it back to the node that the table prefers. That takes some seven syncs in a row, and gains only balance.

**Fix.** The oracle stays where it is while its voters are slower than an election time, unless the table orders a move. An unfit leader still leaves.

**Test.** That one. Of its first 30 seeds, four failed before and one does now, which was not traced.

**Cost.** On slow disks the oracle may be led by another node than the table says.
