# A node that a given-up side had admitted never stopped

**Group.** A rule missed a path or another feature.

**Found by** `GenerationFaultsTest.aNodeThatTheOldSideAdmittedStopsToo`, once the simulator's nodes ticked at their start. It then failed on 3 of 20 seeds.

**How it showed.** The old side admitted a node during a recovery, and stopped before it had told that node why. The node ran on with the old table, and sent reports that nobody answered.

**Cause.** The recovered nodes answer a node of an older generation at the address in their table, or in its request to join. This one was in no table of theirs, and had joined already.

**Fix.** They also answer at the address in a stranger's own report. The answer carries the lineage, so the node stops.

**Test.** That one, unchanged, which passes on all 20 seeds. `itStopsThoughTheOldSideHasStoppedBeforeIt` scripts the case, failed without the fix on 7 of 10 seeds, and has a plant.

**Cost.** A small frame for each such report.
