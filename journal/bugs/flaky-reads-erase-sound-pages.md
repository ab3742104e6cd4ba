# Reads that fail at random erase sound pages

**Group.** Damage cost more than it had to.

**Found by** a model tester, on the first version of [that fix](bad-sector-stops-node.md), before any release.

**How it showed.** For 5 s, 30% of a device's reads failed, as over a bad cable. A node with the only replica wrote zeros over sound pages, and keys were lost for good.

**Cause.** A page counted as lost after three failures, and one good read of any file vouched for the device. Among thousands of pages, some fail three times by chance. The journal had even named passing faults as a cost, which traded a wait for a loss.

**Fix.** Three rules. No data is given up [before its replacement is in hand](passing-fault-erases-all-copies.md). A page that a parity gives is written back as it was, and never as zeros. And a page must fail nine times, while another of its file is read 128 times without a failure.

**Test.** `FailingDeviceTest`'s cases of a sector that fails for a while, and of random failures.

**Cost.** A node stops at a bad sector in a table that no parity covers, as in 0.5.0.
