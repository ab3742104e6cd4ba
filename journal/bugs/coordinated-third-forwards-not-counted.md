# Refused third forwards of coordinated requests were not counted

**Group.** A rule missed a path or another feature.

## Found by

A model, reading the code.

## How it showed

`status` counted none for Python clients and sweeps.

## Cause

Only requests that came from a client's connection were counted.

## Fix

The coordinator's node counts them.

## Test

`CoordinatorFaultsTest.aRefusedThirdForwardOfACoordinatedRequestIsCounted`, which was expected to fail until now.

## Cost

None.
