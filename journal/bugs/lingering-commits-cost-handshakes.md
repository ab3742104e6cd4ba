# After an agent's hang, lingering commits cost a handshake each

**Found by** `AgentFaultsTest.aHungAgentsWorkersDoNotQueueForHandshakes`, when a shift in timing took its longest transaction to 1.31 s. It had passed by luck.

**Cause.** A worker that loses its agent sends [everything through one node](../longest-transactions.md#one-handshake-first). But the commits of secondary keys that waited for a frame to ride in had been given their nodes before.
Each went there directly when it had lingered for 0.9 s. They caused 149 of the 294 new connections, and 137 of 271 in the run that passed. Transactions queued behind those handshakes.

**A wrong guess.** The new check of whom a connection has reached. The simulator has no such sockets, and the older trace had nearly as many connections.

**Fix.** They are taken back when their node is rerouted, and go at once through the forwarder.

**Test.** The same one, unchanged: 0.91 s, and 195 connections.
