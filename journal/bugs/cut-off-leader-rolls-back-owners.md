# Live owners were rolled back when their leader was cut off

**Group.** No way round a silent node or a cut link.

## Found by

A model tester, on a development version of 0.4.0.

## How it showed

When one node lost the other two but not its clients, 6 of 24 owners that kept renewing were rolled back.

## Cause

Every renewal went to the remembered leader, which held it for longer than it lasts. The new leader heard none.

## Fix

[Renewals fail over](renewals-do-not-fail-over.md), and [a timeout moves the search on](cut-off-leader-stops-short-timeouts.md).

## Test

`LinkFaultsTest.aLiveOwnerOutlastsItsLeaderBeingCutOff`. Without the two, the owner was rolled back.

## Cost

That of those two.
