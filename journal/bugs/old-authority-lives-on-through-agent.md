# A replaced authority's certificate went on working through a link agent

**Group.** A rule missed a path or another feature.

**Found by** a tester (a model), on three real nodes.

**How it showed.** After the manual's steps for a leaked authority, a worker that had been connected to an agent all along still read and wrote with its old certificate.

**Cause.** A certificate was checked only in the handshake. The manual relied on restarting the nodes, but the worker's connection ends at the agent, which passes on only a subject and a serial number.

**Fix.** `Tls` knows its open connections, and whenever the files change it ends those that no authority vouches for. Nodes and agents read their files every second. So the restart is no longer needed.

**A sibling,** found by reading. The agent asks for timestamps under its own certificate, and let a worker join in before the node had judged that worker's. A revoked one could get timestamps, and report an open snapshot.
Now a worker joins only once the node has answered it.

**What is left.** A client looks at its own files only when it connects. It does not hang up on an impostor that it is already connected to.

**Cost.** Three small reads a second. At the last step, all connections from before the second end together, also between nodes.

**Tests.** `LinkTest.anAgentDropsAWorkerWhoseAuthorityHasLeftItsFolder`, `TlsTest.connectionsEndWhenTheirAuthorityLeavesTheFolder`, `SwitchboardTest.aWorkerThatTheNodeHasYetToAcceptAsksForTimestampsUnderItsOwnCertificate`.
