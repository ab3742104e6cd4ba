# `recover` may list a transaction that was rolled back long before

**Group.** Nothing that is left can know.

## Found by

A model, while it fixed [a sibling](recover-lists-sound-primary.md).

## How it showed

A survivor that has been away for longer than the retention time has a lock whose end it missed. The report lists it as rolled back, and says that it may have been acknowledged.

## Cause

The lost majority had ended the lock, so clean-up went on, and took the primary's record of the outcome.

## Fix

None is possible in general. If the transaction deleted its primary key, or that was overwritten since, a commit and a rollback leave the same bytes on every disk that is left. After a commit the survivor lacks an acknowledged write, so the report has to list it. Only outcomes that are kept for as long as any replica is away would tell, and one dead node would then stop clean-up.

## Test

`DeposedLeaderFaultsTest.aRecoveryFromItsLogTearsNothingUnlisted` demands the listing.

## Cost

None.
