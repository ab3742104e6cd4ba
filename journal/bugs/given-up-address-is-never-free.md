# The address of a node that a recovery had given up could not be used for a new cluster

**Group.** A stale or partial view was trusted.

**Found by** a tester, which is a model, on real processes. It came with [another fix](given-up-nodes-serve-on.md), and was never released.

**How it showed.** A lost machine came back with an empty disk, for a cluster of its own. `init` was refused for good, with the advice to remove the node from its old cluster, which had done so. If a cluster came to live there all the same, a recovered node could exit after a restart: "the data folder belongs to another cluster".

**Cause.** The recovered nodes greet the given-up addresses for ever. A node in no cluster took any call for a sign that a cluster expects a member there. A stranger answered with its table, which the sender took for the answer of its own `--join`.

**Fix.** Such a greeting is marked, and only a given-up node heeds it, by exiting as before.

**Tests.** `GenerationFaultsTest.aGivenUpAddressIsFreeForANewCluster` and `IdentityTest.aGreetingForAGivenUpAddressDrawsNoAnswerFromAStranger`. Both failed without the fix.

**Cost.** Two bytes in each such greeting. A node of an older release at that address does not know the mark, and still refuses or answers.
