# Planned work on a zone, and one crash, stopped the cluster

**Group.** A rule missed a path or another feature.

**Found by** two model testers, on real processes, in 0.7.0. Another model wrote the fix.

**How it showed.** On six nodes, one of three zones was stopped under maintenance, one other node died, and the zone was started again. With five of six up, the oracle waited for the dead node.
On five nodes, a crash some seconds after the zone's return did the same.

**Cause.** The oracle and the control group have nobody to release them, so while two of their five are benched, they need each of the other three. They were benched needlessly in two ways:

- A zone that is lost gives up one of its two seats, but not under maintenance.
- The bench lasted while *buckets* caught up on the returning nodes.

**Fix.** The seat moves under maintenance too. With over three votes, these groups ignore what a node owes to buckets. A clogged link still benches. No quorum changes.

**Test.** `PlannedZoneStopTest`.

**Cost.** A seat may go to a storage node and back. Five nodes have no spare, so there a third failure during the zone's stop still needs that node or an operator.
