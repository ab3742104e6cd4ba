# A rewind failed midway if a bucket was rebuilt during it

**Group.** A rule missed a path or another feature.

## Found by

A model, in a review.

## How it showed

The other buckets were rewound, the rebuilt one was not, and the job failed.

## Cause

A rebuilt bucket refuses every earlier snapshot, since it may lack writes. And the first refusal stopped the job everywhere.

## Fix

The safe point waits for a rewind, so the survivor still has the old snapshot, less the writes that the recovery gives up. A rewind that began before may read it, unless a restore has touched the bucket since.

Nothing can rewind a bucket with no survivor. The job now does all the others before it fails.

## Test

`SweepFaultsTest.aRewindDuringWhichABucketIsRebuiltLeavesNoMixture`, which was marked as failing. `LostSweepsFaultsTest.aRewindThatLosesOneBucketsHistoryFinishesTheOthers` left sound buckets unrewound without the fix.

## Cost

A sweep's pages name their job, from feature level 4.
