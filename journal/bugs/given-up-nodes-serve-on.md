# Nodes that a recovery had given up served on

**Group.** A stale or partial view was trusted.

**Found by** simulator seeds 9023423 and 1000007001068, and then by a tester, which is a model, on real processes.

**How it showed.** Two nodes of three hung, and were given up. They woke after the last node that they knew had been retired. They answered with old values, and acknowledged a commit that the cluster lacked.

**Cause.** It was up to the given-up nodes to call the survivors. Nobody called a node that had been removed.

**Fix.** The recovered nodes greet the given-up addresses for good, as they greet members that are down, unless a member has the address. The greeting names the recovery, so the node exits.

**Test.** `GenerationFaultsTest.soTheyDoIfEveryNodeThatTheyKnowHasGone`, which failed without the fix.

**Cost.** In each period of reports, a given-up address is drawn by at most about four nodes, however large the cluster is.

**Still open.** Given-up nodes serve until a call reaches them. If the two sides stay cut off from each other, a client that can reach both uses the one that answers first, until it happens to call the other (`aNewClientThatReachesBothSidesTakesTheNewer`, expected to fail).
A fix must hold a new client's first answers until its other addresses have answered or timed out. That adds handshakes to every start, or at least to each while any node is down, and a wait for each silent address. It was not built.
