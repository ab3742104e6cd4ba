# A node with --trust-disk benched nobody

**Group.** Two cases were taken for one.

**Found by** a model tester, on real processes, in 0.5.0.

**How it showed.** Beside a dead node, a clean restart of the third stopped the groups that it led.

**Cause.** It took its own setting for that of all nodes.

**Fix.** It benches like any other.

**Test.** `BenchEvidenceTest.aNodeThatTrustsItsOwnDiskBenchesForTheOthers` failed without the fix. The tester's script passes.

**Cost.** A cluster that trusts all its disks now pays the bench's price, and gains nothing by it.
