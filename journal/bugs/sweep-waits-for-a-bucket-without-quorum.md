# A sweep's step held up a node's other buckets

**Group.** Work starved, or waited in a circle.

**Seen** when [mates](../mates.md) changed the placements in `SweepFaultsTest`: after 10 s, a `delete` had not touched a sound bucket.

**Cause.** A node takes one step at a time. It began one in a bucket whose followers had just died, and that step waited for a quorum. In the test's old placements nothing showed it.

**Fix.** Once the bucket has had no leader for an election's time, the node leaves the step to itself and goes on. That is no different from a step of a former leader, which its successor may overlap.
