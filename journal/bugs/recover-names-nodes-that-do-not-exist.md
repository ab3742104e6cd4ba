# `recover` names nodes that `status` does not have

**Group.** A report or advice was wrong.

**Found by** a model tester, on 0.5.0.

**How it showed.** With two loops each, `recover` advised `--lost 1,2,4,5` for the nodes 1 and 2, and `node drain 5` drained node 2.

**Cause.** The table's members are loops, and each text had to remember to look up the node.

**Fix.** A recovery's plan gives nodes, and errors go through `Loops.name`. That now also works for loops that have been removed.
`Admin` refuses the id of a later loop. `recover --lost` still takes one, since 0.5.0 printed them, and so does the control group, for 0.5.0's commands.

**Test.** `LoopsFaultsTest.aRecoveryNamesOnlyNodesAndTakesTheIdsOfLoopsToo` and `LoopsTest.aProcessIsOneNodeToItsOperator` failed without the fix. The script that showed the bug passes.

**Cost.** None.

**Not covered.** A node's log still names loops by their own ids.
