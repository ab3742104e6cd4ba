# Damage on one node stopped every ordered scan in the cluster

**Group.** Damage cost more than it had to.

**Found by** a model tester, by reading, and then in the simulator.

**Cause.** After damage that parity could not repair, a node rebuilt its index of names. It went on leading, and refused its share of each scan. Every page needs every leader. So with two sound replicas at hand, all scans failed for as long as a pass over that node's keys takes. Only a gauge showed it.

**Fix.** The node reports it, and counts as unfit, as a flapping one does: it hands its buckets over, and leads only those that have no better leader. Its replicas stay. `status` says `indexing`.

**Test.** `OrderedScanFaultsTest.aNodeThatRebuildsItsNamesLeavesScansToTheOtherReplicas` timed out without the fix. On three real nodes, a fifth of four table files with names was overwritten: that node led nothing while it was `indexing`, and scans gave the same rows as before.
