# The last survivor gave up the only copy for a failed read

**Group.** Damage cost more than it had to.

**Found by** a model tester of [the rule that keeps an only copy](../bad-sectors.md#options-that-lost). Two nodes of three were lost. A sector of the third failed for a few seconds, it erased the value, and the key was lost for good.

**Cause.** The rule went by the table. Without a majority nobody is called down, so the others seemed up just when they were gone.

**Fix.** A node also takes its copy for the only one while any of its groups has had no leader for 3 s. That covers others that have come back empty too, which asking the control group would not in a larger cluster.

The first version set the mark during those 3 s, and so again after each restart. Another model tester lost the key that way. Now they only leave it as it is.

That mark [was not enough either](passing-fault-erases-all-copies.md), and is gone. No node gives up what it can't read.

**Test.** `FailingDeviceTest` and `OnlyCopyTest`.

**Cost.** See that bug.
