# Two cut-off members of the oracle ended an open snapshot

**Group.** No way round a silent node or a cut link.

## Found by

A model tester, on a development version of 0.4.0.

## How it showed

With two of the oracle's five members cut off from the rest, an idle store's open snapshot became too old.

## Cause

Each report of the snapshot lasts 2 s and began at the same node. Each of the two held it for 1 s.

## Fix

[That for short timeouts](cut-off-leader-stops-short-timeouts.md).

## Test

`LinkFaultsTest.callsThatEachTimeOutGetPastTwoMembersOfTheOracleThatAreCutOff`. Without the fix, all ten calls failed.

## Cost

The same as there.
