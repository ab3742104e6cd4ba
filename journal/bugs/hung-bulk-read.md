# A disk on which only scans hung was never called stuck

**Found by** a model, reading 0.3.0.

**How it showed.** In the simulator, a node whose bulk lane hung kept leading, and its scans failed for ever.

**Cause.** `DiskWatch` gave bulk work any time.

**Fix.** A bulk lane in which nothing has ended for five minutes counts as a stuck disk. One hung thread among several still goes unnamed, while the
others serve.

**Test.** `BadDiskTest.aDiskOnWhichScansHangIsNamed`, which was expected to fail.

**Cost.** None.
