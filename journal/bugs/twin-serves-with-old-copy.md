# An overtaken process served with an old copy of its partner

**Group.** A stale or partial view was trusted.

**Found by** a model, by reasoning, and then scripted in the simulator.

**How it showed.** One replica was benched. A second process took the place of one of the pair, and committed with the other. That one then returned with an old copy of its disk.
It was caught, and yet it and the first process elected a leader that lacked the commit.

**Cause.** A caught copy completes a pair whose other member is proven. The first process still took itself for proven, and the copy had forgotten the number of the second.

**Fix.** A node tells each start on a used folder the highest starts that it knows, on every connection and before any accusation.

**Test.** `TwinFaultsTest.norWithAnOldCopyOfItsPartnerInAPair` failed without the fix.

**Again,** found by a model tester: if only the partner had heard the second process, nobody could tell the copy of it. The first process caught the copy, and led without the commit.
So a caught copy now needs [the same word](../marks.md#a-word-on-twins) as an empty disk. `norWithAPartnerThatItCatchesAsAnOldCopy` failed without that, and the planted bug is `caught-partner-hides-twin`.

**What stays.** If the copy is from after the first process last heard it, and both reach no node that has heard the second, they see just what a pair sees after [one restart](../old-copies.md#what-no-rule-can-do).

**Cost.** One frame for each peer's start and connection, with about 15 bytes for each node. One `node trust` if an old copy returns beside a bench, which 0.6.0 did not need.
