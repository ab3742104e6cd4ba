# Clients kept using the only relay after it was set aside

**Group.** No way round a silent node or a cut link.

## Found by

A model tester, on a development version of 0.4.0.

## How it showed

With the only relay starved of processor time and shown as slow, the median transaction took about 200 ms.

## Cause

An impaired relay was the last resort, ahead of the oracle itself.

## Fix

With no sound relay, a store asks the oracle.

## Test

`LinkFaultsTest.clientsLeaveTheOnlyRelayOnceItIsSetAside`. Without the fix, a timestamp took 201 ms.

## Cost

If all relays are set aside, the oracle's leader gets every store's requests. Not measured.
