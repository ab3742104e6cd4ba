# After an agent's hang, lingering commits cost a handshake each

**Group.** No way round a silent node or a cut link.

**Found by** `AgentFaultsTest.aHungAgentsWorkersDoNotQueueForHandshakes`, when a shift in timing took its longest transaction to 1.31 s. It had passed by luck.

**Cause.** A worker that loses its agent sends [everything through one node](../longest-transactions.md#one-handshake-first). But the commits of secondary keys that waited for a frame to ride in had been given their nodes before.
Each went there directly when it had lingered for 0.9 s. They caused 149 of the 294 new connections, and 137 of 271 in the run that passed. Transactions queued behind those handshakes.

**A wrong guess.** The new check of whom a connection has reached. The simulator has no such sockets, and the older trace had nearly as many connections.

**Fix.** They are taken back when their node is rerouted, and go at once through the forwarder.

Other seeds then showed two more leaks. Nodes whose routes had not opened yet were never deferred. And a forwarder that the worker still had a connection to stayed suspect until its own turn to be rerouted, so all calls before that went directly.

**Test.** The same one, unchanged. Under ten seeds:

| each with those above | longest, ms | connections |
|---|---|---|
| Lingering commits are forwarded | 786 to 1,011 | 144 to 231 |
| Nodes without an open route are deferred | 752 to 964 | 125 to 207 |
| Nodes with a connection are rerouted first | 638 to 682 | 78 to 121 |

The expected failure with slow handshakes stays, at 3.2 s. Real processes were not timed again.
