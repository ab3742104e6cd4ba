# One node's clogged link held up every order

**Group.** Work starved, or waited in a circle.

**Found by** a model tester, in the simulator. The bug was in no release.

**How it showed.** While one node's frames came 4 s late, each order took 4.4 s. That grew with the delay, towards the client's timeout. A worker that only repeated a definition waited too, for 2.4 s beside a node that had just died.

**Cause.** A node counted as late only after twice the largest allowance of any node. The sick node's own round trip set that, so it was never late.

**Fix.** A node is late once it lacks a table 2 s after most nodes have stored it. That needs no allowance, since on a cluster that is slow throughout, the majority is slow too.
A repeated definition waits only for the table in which the observers last changed.

**Test.** `OrdersBesideSickNodeFaultsTest`, with and without relays.
