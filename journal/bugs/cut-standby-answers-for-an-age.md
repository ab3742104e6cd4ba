# A lagging standby answered `--at AGE` from its last snapshot

**Group.** A rule missed a path or another feature.

**Found by** a model tester. A standby was cut off, and the source overwrote a key. 15 s later, `get --at 3s` at the standby gave the old value, and exited with 0.

**Cause.** A standby's timeline ends at its newest snapshot, and gives that for any later time. A caller who names a time compares it with the answer's. One who names an age has nothing to compare.

**Fix.** The standby's oracle refuses an age that it has not copied yet.

**Test.** `StandbyTest` asks for one after the source has died. It got an answer without the fix.

**Cost.** None.
