# After a second loss, `recover` waited for ever

**Group.** Work starved, or waited in a circle.

## Found by

A model tester, on 90e707d2.

## How it showed

The survivor's disk was lost while the recovery searched for commits. The command never exited, and `status` said only that the recovery and the buckets waited for each other.

## Cause

The search may take as long as the data needs, so the command had no limit at that stage. `status` said "waiting for the recovery" of every group in the plan, also once it had been rebuilt.

## Fix

The command exits with 3 once one group has had no leader for 30 s of the search. A group waits for the recovery only while its rebuilding is still to come, its host answers and its survivor has the copy. Otherwise `status` gives the ordinary reason and advice.

## Test

`SecondLossTest`: without the fix the command still waited after 200 s. `DiagnosisTest.aBucketWhoseSurvivorIsLostTooDoesNotWaitForTheRecovery` failed at both stages.

## Cost

None.
