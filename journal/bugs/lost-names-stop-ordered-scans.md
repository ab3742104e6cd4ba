# One damaged block stopped every ordered scan in the cluster

**Found by** a model tester, by reading, and then in the simulator.

**Cause.** A node that rebuilt its index of names went on leading, and refused its share of each scan. Every page needs every leader. So with two sound replicas at hand, all scans failed for as long as a pass over that node's keys takes. Only a gauge showed it.

**Fix.** The node reports it, and counts as unfit, as a flapping one does: it hands its buckets over, and leads only those that have no better leader. Its replicas stay. `status` says `indexing`.

**Test.** `OrderedScanFaultsTest.aNodeThatRebuildsItsNamesLeavesScansToTheOtherReplicas` timed out without the fix.
