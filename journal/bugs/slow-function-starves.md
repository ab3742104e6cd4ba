# A slow function starved on a contended key

**Group.** A deadline was missing or wrong.

## Found by

Reading, when turns were built.

## How it showed

A function of 1.5 s, beside two of 20 ms on the same key, lost every attempt until the others stopped or its timeout came.

## Cause

Every turn lasted 1 s. The next holder then committed, which made the slow one's snapshot stale.

## Fix

This was later replaced by [renewals](dead-worker-keeps-long-turn.md).

The leader remembers the tickets whose turns expired (`Overruns`). One that asks again gets a turn that is longer by the time that it was away.
That needs nothing of the client, so old and Python clients gain too. Not built: renewing a turn, which needs a new message and lets a hung function
hold the row until its deadline; and doubling the turn, which takes five attempts for a function of 5 s.

## Test

In `HotRowsTest`, `aFunctionThatOutlastsItsTurnDoesNotStarveAmongFastOnes` waited over 10 s without the fix, and
`severalSlowFunctionsOnTwoKeysDoNotStarveEither` ended in a conflict at its timeout. A third test bounds the cost below.

## Cost

The key's other writers wait for the slow function. If it dies in its longer turn, they wait for its last attempt's time and 1 s, where it was 1 s.
A new leader knows no tickets, which costs one more attempt. No format or message changed.
