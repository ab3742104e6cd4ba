# A repaired block of the log stayed bad

**Group.** Damage cost more than it had to.

**Found by** a model, from reading.

**How it showed.** In a test, a batch lost one block, and a start repaired it. After a second lost block the log counted as damaged, so the node would start as an empty disk. A torn batch that its parity had completed had no protection left either.

**Cause.** The repair was only in memory, and damage to the parity itself was not even noticed.

**Fix.** A replay works out each frame's headers and parity again, and writes the blocks that differ or can't be read. It writes no sound block, since a write can tear. If the write fails, the node warns and goes on.
Frames of older formats are repaired only in memory, as before.

**Test.** `SegmentedLogTest.aBatchMayLoseAnotherBlockAfterEachStart`, and `FailingDeviceTest`'s `NOR_DOES_ONE_IN_THE_LOG_OR_TWO_IN_A_CHECKPOINT`. Both failed without the fix.

**Cost.** A start passes over the log's bytes three more times, in memory. That was not timed.
