# A snapshot by time lacked a commit from just before an outage

**Group.** A clock was trusted.

**Found by** a model, which read the oracle while it wrote the seeds' check of times. It was shown in the simulator only.

**How it showed.** Timestamps jumped ahead as for a restore, a commit was acknowledged, and the power went. The snapshot at a time within the outage lacked that commit, so a rewind to that time would have undone it.

**Cause.** The timeline heard of a jump only at the next tick, and timestamps were issued meanwhile. A successor dated those at the end of the outage.

**Fix.** A jump that a request causes is noted at once, and nothing is issued until the log has it.

**Test.** `TimeOfDayTest.soItDoesIfThePowerGoesJustAfterTimestampsHaveJumped`. Its restore's case fails without the fix. That of a lease's early end passed without it too, so there the bug is only reasoned.

**Cost.** When a bucket's new leader ends a lease early, all timestamps wait for one commit of the oracle. Not timed.
