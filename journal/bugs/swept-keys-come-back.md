# Keys that a finished sweep deleted come back after a recovery

## Found by

A model, in the manual's caveats of 0.3.0.

## How it showed

A survivor that was down during a `delete` has the keys, and so has a backup from before it. The report did not mention sweeps.

## Cause

A sweep's deletions are writes, and are lost with the other writes of the period in doubt.

## Fix

The keys still come back, and the report now names each recorded sweep whose lease reaches into that period, as a command to run again.
Running it again unasked lost. After a refill, keys count as written at the refill, so the old sweep would spare them and a new one would take new keys too.
And a later write that is also lost may have been meant to keep a key. The table has only the last few sweeps that ended, so the report warns of the others in general.

## Test

`ForgottenOrdersFaultsTest.theReportNamesTheFinishedSweepsThatASurvivorMayLack` found none named without the fix.

## Cost

A new field of the plan, `undone`.
