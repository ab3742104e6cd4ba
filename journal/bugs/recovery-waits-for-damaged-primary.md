# A recovery of the control group waited for a damaged key

**Group.** Damage cost more than it had to.

**Found by** the author of [an earlier fix](recovered-standby-drops-sound-copy.md), by reading. A model tester then showed it in the simulator: the recovery stayed at `REBUILDING`.

**Cause.** A recovery settles every older lock. If no replica has a sound copy of a lock's primary, nobody knows the outcome, and the key is put in doubt. But a recovery that rebuilds only the control group or the oracle has no rule of doubt, so it asked for ever.

**Fix.** It leaves that lock, which waits as it did before the recovery. The fence still keeps the transaction from committing later. To roll it back would tear a transaction that may have committed, and a rule for it would make every such recovery read all keys.

**Test.** `DamagedSurvivorTest.soDoesOneThatRebuildsNoBucket`.
