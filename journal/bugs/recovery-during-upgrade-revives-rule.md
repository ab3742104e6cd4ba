# A recovery during the upgrade brought back a dropped expiry rule

**Group.** Two releases met.

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** Of five nodes only node 1 still ran 0.3.0. A rule was dropped while nodes 1 and 2 were down, and the other three were then lost. `recover` rebuilt the control group on node 1, with the rule and without the `recovery` hold. The rule deleted all 1,000 keys that were committed afterwards.

**Cause.** The node that rebuilds the table is the one that [stops the sweeps](recovery-revives-dropped-rule.md), and 0.3.0 doesn't. `Losses` chose that node whatever its release.

**Fix.** It prefers an upgraded node, even to a control node. If there is none, it refuses the plan and names the node to upgrade, which needs no control group.

**Test.** `LossesTest.anUpgradedNodeRebuildsTheControlGroup` and `withoutOneItIsRefused` fail without the fix.

**Cost.** The command of 0.4.0 can't recover the control group of a cluster that is all on 0.3.0 until one node is upgraded. The command of 0.3.0 still chooses as it did, and an old node obeys it.
Two commands may now choose different hosts, if they are of different releases or a node is upgraded between their plans. If both begin before either host has heard of the other, there are two generations, as after recovering both sides of a partition. That was reasoned, and not tried.
