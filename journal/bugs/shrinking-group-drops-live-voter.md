# Removing a dead node took the quorum from the control group and the oracle

**Group.** A quorum was miscounted.

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** Five nodes in the zones a, b, b, c, c. Zone c died, and the cluster served on. After `node remove 5`, which `status` advised,
neither group had a leader again until a dead node came back.

**Cause.** Both groups went from five voters to three, one at a time. `Mover.shrink` checked that the final three had a healthy majority, and then
took out whichever surplus voter was listed first. If that one was alive, two of the remaining four were, too few even to commit that step.

**Fix.** Every step must leave a healthy majority. Unhealthy voters go first, and then the one that has been quiet longest, since a voter counts as healthy
for two election timeouts after it dies. All changes of voters, in every kind of group, are made there. Adding a voter was safe already: only a healthy learner is promoted.

**Test.** `ShrinkingFaultsTest`, with `remove`, with `drain` and with dedicated control nodes. Half of its cases fail without the fix.

**Cost.** None measured.

**Not changed.** The three that are chosen may include a node that is down and not yet given up, as zones rank above a passing absence. Two of the three
serve, as three of the five did. Two voters that die in the moment of a step can still stop the group until one is back, as they could stop the final three.
