# Stand-ins swamped the oracle

**Group.** Retries added to the load.

**Seen** with hundreds of nodes whose relays were all late at once. The oracle lost elections.

**Cause.** Only a dedicated relay limited its requests in flight. A node that stood in sent one in every turn, however late the oracle was.

**Fix.** Wherever there are relays, every node has that limit, and in a large cluster it asks through [the tree](../relay-tree.md). `LateRelayTest` checks the limit.
