# Reports to an alias in `--join` were dropped

**Group.** Two cases were taken for one.

**Found by** a model tester, before release. A sound new cluster with `--join localhost:…` logged "leads to the node 127.0.0.1:…: calling again".

**Cause.** A node that can't find the control group also reports to its `--join` addresses, since that group may have left every node that it knows. A node that was [called by another name](../whom-a-connection-reaches.md) took only the messages of joining.
So with one name for all nodes, that way back was closed until a restart. This was read in the code: only the dropping was run.

**Fix.** Any node takes a report that is to be passed on.

**Test.** `WrongNodeTest#itAlsoServesANodeThatLooksForANewerTable`, in the server.
