# An overtaken process served with an old copy of its partner

**Found by** a model, by reasoning, and then scripted in the simulator.

**How it showed.** One replica was benched. A second process took the place of one of the pair, and committed with the other. That one then returned with an old copy of its disk.
It was caught, and yet it and the first process elected a leader that lacked the commit.

**Cause.** A caught copy completes a pair whose other member is proven. The first process still took itself for proven, and the copy had forgotten the number of the second.

**Fix.** A node tells each start on a used folder the highest starts that it knows, on every connection and before any accusation.

**Test.** `TwinFaultsTest.norWithAnOldCopyOfItsPartnerInAPair` failed without the fix.

**What stays.** If both reach no node that has heard the second process, they see just what a pair sees after [one restart](../old-copies.md#what-no-rule-can-do).

**Cost.** One frame for each peer's start and connection, with about 15 bytes for each node.
