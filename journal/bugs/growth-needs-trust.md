# A power loss as one replica grew needed an operator

**Group.** Work starved, or waited in a circle.

**Found by** seed 30778, and by its look 45803. We first took it for a starving ration, since the message was the same.

**Cause.** A control group with fewer than three voters, and fewer than `--replicas`, [waits for `node trust`](old-disk-of-sole-voter.md) after a restart. That rule was made for recoveries. `configure --replicas` met it too, if it came just after the new nodes.

**Fix.** An order for three or more is answered with a retry until the control group has three voters. A step from one to two no longer counts for that group, since two replicas promise nothing of old disks.
Dropping the rule for all growth would have let one old disk give wrong answers.

**Test.** `ResizeFaultsTest.aPowerLossAsALoneNodeGrowsNeedsNoOperator`.
