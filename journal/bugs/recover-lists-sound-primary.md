# A recovery listed a transaction that its sound primary had rolled back

**Group.** A rule missed a path or another feature.

## Found by

A seed of the simulator, and then a model tester, on 0.3.0.

## How it showed

A writer died with its primary in a sound bucket and a lock in one that was then lost. A recovery after the retention time listed it as
rolled back, though it may have been acknowledged.

## Cause

The primary had cleaned up its marker, and answered "too old". It rules a commit out only for a node that says it holds a lock, which a
rebuilt bucket can't say: its survivor may have missed the end of that lock.

## Fix

Each excused bucket has in the table the safe point at which it was excused. Every commit that started since then and had a lock there is
remembered, whether or not the lock is gone, so for those the recovery asks as a holder. A bucket stays excused until the recovery is done.
An older lock is still listed, since its commit may be forgotten.

## Test

`RecoveredOutcomeFaultsTest.aTransactionThatASoundPrimaryRolledBackLongAgoIsNotListed` listed it without the fix.
`DeposedLeaderFaultsTest.aRecoveryFromItsLogTearsNothingUnlisted` has the older lock.

## Cost

A new field of the table, `Excusal.Bucket.since`, from feature level 4. A bucket that was excused before the upgrade has none, and such
transactions are still listed for it. Commit markers stay until a recovery ends.
