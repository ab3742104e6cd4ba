# Two nodes that traded IP addresses stopped the cluster

**Group.** Two cases were taken for one.

**Found by** model testers, on real processes of 0.6.0, after public reports about other stores on Kubernetes.

**How it showed.** Two of three named nodes restarted, each with the other's IP address. No group had a leader 95 s after the names were right. In another run a node had called itself, and 23 groups stayed short of a replica.

**Cause.** An address was taken for an identity. A call named its caller, but not whom it wanted. The connection was healthy, so it was kept, and only a new one looks a name up.

**Fix.** [Every connection checks whom it has reached](../whom-a-connection-reaches.md).

**Tests.** `TradedAddressesTest` has real nodes, with TLS and two loops. There is a `WrongNodeTest` for nodes and one for the Java client, and a case each in `SwitchboardTest` and `test_names.py`.

**Cost.** One more request on each new connection. An address in `--join` that stands for any node gets a new connection for each question.
