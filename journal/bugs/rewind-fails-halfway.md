# A rewind whose history was gone changed some keys

**Group.** A rule missed a path or another feature.

## Found by

A model tester, on 0.3.0.

## How it showed

One recovery rebuilt some buckets, and a second only the control group. A rewind to before both put back 240 to 486 of 4,000 keys, and then failed.

## Cause

The control group looked only at the last recovery. It knew nothing of refills either, nor of buckets that await their data.

## Fix

Each bucket's report has its horizon, and whether it is closed. `Horizons` adds every earlier recovery's timestamp, for buckets that are silent. A rewind is
checked when it is submitted, and again before its first step, for which a new leader waits until it has heard the buckets or counts them as down.
A first pass that only reads lost: it doubles the time, and one bucket without a quorum would hold up all others.

For a bucket that is rebuilt after a rewind has begun, see [another fix](rewind-meets-rebuilt-bucket.md).

## Test

`ForgottenOrdersFaultsTest.aRewindToBeforeAnEarlierRecoveryChangesNothing` changed keys without the fix, and `aRewindToBeforeABucketGotItsDataBackChangesNothing` was let in.

## Cost

Two fields in a group's report, from feature level 4. Below that, only recoveries are known. A rewind may begin a few seconds later under a new control leader.
