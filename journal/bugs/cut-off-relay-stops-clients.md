# A relay that was cut off stopped a store

**Group.** No way round a silent node or a cut link.

## Found by

A model tester, on 0.3.0.

## How it showed

A Java store failed every transaction while a relay that it reached could reach no other node.

## Cause

A request for timestamps rotated only among the relays. The store asked nobody else, so it never got the table that called the relay down.

## Fix

Every third attempt goes to the oracle itself. Its answer tells of the newer table.

## Test

`LinkFaultsTest.aClientGoesRoundRelaysThatReachNoNode`. Without the fix, no timestamp came.

## Cost

When the oracle fails over slowly, its nodes get some requests that relays would have combined. Not measured.
