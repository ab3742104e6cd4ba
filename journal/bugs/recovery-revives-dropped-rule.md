# A recovery brought back a dropped expiry rule

**Group.** A stale or partial view was trusted.

## Found by

A model tester, on 0.3.0.

## How it showed

A rule was dropped while node 3 was down, and the cluster was then recovered from node 3. The rule deleted all 1,000 keys that were written afterwards.
A stopped `delete` or `rewind` went on in the same way.

## Cause

The rebuilt control group took the survivor's jobs as they were, and started them over.

## Fix

No survivor can know that there was no stop. So the step that rebuilds the table also stops every sweep and rule but a dry run (`ForgottenOrders`), and the
report prints each one's command. A state "suspended" lost: it needs a new stage that 0.3.0 nodes don't know, and resuming it is the same command as starting it.

## Test

`ForgottenOrdersFaultsTest.aSweepWhoseStopIsForgottenDoesNotGoOn`. Without the fix, a deletion, a rewind and a rule each removed the keys after their stop.

## Cost

After any recovery of the control group, nothing expires until the operator sets the rules again. A `delete` that is run again also takes the keys that were
written since it first began. The plan has a new field, `stopped`. A node of 0.3.0 stops nothing, so it [may not rebuild the control group](recovery-during-upgrade-revives-rule.md).
