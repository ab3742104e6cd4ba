# An overtaken process served beside an emptied partner

**Group.** A stale or partial view was trusted.

**Found by** a model, by reasoning, and then scripted in the simulator.

**How it showed.** A was cut off and benched. C was cut off too, and a second process started on a copy of its disk, and committed x with B. Then that process went, and B returned empty. A and the first process elected a leader that lacked x.

**Cause.** A pair proves a start by itself, so only B knew of the second process. A and the first process both took themselves for proven, which is an ordinary quorum.

**Fix.** The nodes see just the same if no second process ever ran, so both cases wait. An emptied one of a pair counts only once it has had [an operator's word](../marks.md#a-word-on-twins) on its partner. `status` asks for that.
If a second process did run, its disk has x, and a recovery takes it from there.

**Tests.** `TwinFaultsTest.norWithAnEmptiedPartnerAndABenchedNodeThatWasCutOff` failed without the fix. The planted bugs are `emptied-partner-hides-twin` and `twin-word-outlives-partner`.

**Cost.** One `node trust`, if a disk is emptied while another node is benched for a pause or a cut link. If that node had restarted, the command was needed already. Five replicas need none.
