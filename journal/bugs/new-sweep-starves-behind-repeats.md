# A new sweep waited for all the deletions that a recovery repeats

**Group.** Work starved, or waited in a circle.

## Found by

A model tester, on real processes, during work on 0.4.0.

## How it showed

After a recovery that repeated 601 deletions, `delete --timeout 5s` was not recorded for about 45 s, though four of the eight places were free. No answer was wrong.

## Cause

The control group took a new job only from a sender that had seen the newest round, so that a late copy does no harm. Each repeat raised the round before the sender's order came.

## Fix

The leader also takes a round after which it has itself given rounds only to repeats. Any other job outdates all earlier rounds, as before.
It keeps these rounds in memory, and a new leader begins with the newest alone. The table could not tell, since repeats push the other jobs out of it.

## Test

`LostSweepsFaultsTest.aNewSweepIsRecordedThoughRepeatsHaveBegunSinceItsSenderLooked`, which fails without the fix. That test and the next show that late copies still do nothing.

## Cost

One number in the leader's memory for each repeat. `Sweeps.start` still tries again with [no deadline](overtaken-sweep-has-no-deadline.md) while other senders' jobs overtake it.
