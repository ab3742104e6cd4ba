# A disk on which only scans hung was never called stuck

**Group.** A deadline was missing or wrong.

**Found by** a model, reading 0.3.0.

**How it showed.** In the simulator, a node whose bulk lane hung kept leading, and its scans failed for ever.

**Cause.** `DiskWatch` gave bulk work any time.

**Fix.** A bulk lane in which nothing has ended for five minutes counts as a stuck disk. So does one piece of work that has been its lane's oldest for that long, while other threads go on.
At first that went unnamed, though a hung scan keeps the only place that wide scans have beside transactions.

**Test.** `BadDiskTest.aDiskOnWhichScansHangIsNamed`, which was expected to fail, and `soIsOneOnWhichOneScanHangsWhileOthersEnd`, which fails without the second rule.

**Cost.** An entry in a set for each piece of disk work. Not measured.
