# The link agent sent a worker's commits to another cluster

**Group.** Two cases were taken for one.

**Found by** a tester (a model), on two real clusters without TLS.

**How it showed.** A worker's own hosts file gave the name `db` to a staging cluster, and the machine's gave it to the live one. Through the agent, 6 of 6 acknowledged commits went to the live one, from Java and Python.

**Cause.** The agent looks up the address that a worker names. A new store's frames name no cluster, so any cluster serves them, and the store keeps to the first that answers.

**Fix.** Only a frame that names its cluster goes through the agent, and other clusters refuse those. A store learns of its cluster, and of a later generation, only on a connection of its own.
If a stranger answers through the agent, the worker goes round it. The agent closes the route of a frame that names no cluster, so upgrading either side ends the loss.

**What lost, on paper.** Workers could look names up, and give the agent numbers. But a number can mean two machines too, as 127.0.0.1 does in a container. And older workers that use names would have lost their agent.

**What is left.** Two running copies of one cluster's disks have the same id, and nothing tells them apart.

**Cost.** Each new store opens a direct connection, with its TLS handshake, before it uses the agent. Not timed.

**Tests.** `LinkedTest`, `SwitchboardTest.aFrameThatNamesNoClusterReachesNone`, and Python's `test_a_worker_keeps_to_its_own_cluster_if_the_name_leads_the_agent_to_another`.
