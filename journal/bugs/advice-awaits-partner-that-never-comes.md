# `status` said "electing a leader" of a bucket that needed an operator

**Group.** A report or advice was wrong.

**Found by** simulator seed 1750007000302, at ee9e101f.

**How it showed.** A bucket had just benched a replica. One of the other two was destroyed, and the last restarted and was trusted. The bucket never got a leader, and `status` only said to check the disks and the network.

**Cause.** The restart had made the replica forget that the bench was committed. So it rightly did not ask the control group for another partner. `status` had its own copy of the conditions for that, without this one, and so left out the advice to give up the dead node.

**Fix.** A replica now reports that condition, and `status` uses it.

**Test.** `WaitAdviceTest.oneOfANewPairIsTrustedBesideItsDeadPartner`, which failed without the fix.
