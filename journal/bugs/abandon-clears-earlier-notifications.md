# `restore --abandon` cleared notifications from before the restore

**Group.** A rule missed a path or another feature.

## Found by

A model, by reading.

## How it showed

A cluster with no key can have pending notifications of deletions and triggers. After a restore that was abandoned or started over, they were gone.

## Cause

A bucket that had been loaded into cleared its rows and all its notifications. Those on the shelf are rows among the loaded ones, and the store can clear only whole positions.

## Fix

Those in memory stay if they are older than the restore. A bucket that has older ones as rows is *unloaded* before it takes its step: its leader logs pages, each of which clears a range of positions
and has the rows to write there again. A position with more such rows than a page takes has its loads deleted one by one. The bucket stays closed, and its state has the progress and the step,
so a new leader or a split's child goes on from there, whatever its table says.

| option that lost, all on paper | why |
|---|---|
| Refuse such a cluster | It stops restores that would have succeeded. |
| Take them all back into memory | No bound. |
| A clearing in the store that spares rows | Every lookup checks clears by position. To read, clear and write again is not one step, and a replay would find the rows gone. |
| Delete all loads one by one | It takes room, and a full disk is a likely reason to abandon. |

## Test

In `ShelfFaultsTest`: `anAbandonedRestoreLeavesTheNotificationsFromBeforeIt`, `anAbandonedRestoreLeavesThoseOnTheShelfToo`, `anUnloadingOfManyPagesOutlastsRestartsAndASplit` and
`aRestoreThatStartsOverLeavesTheShelfAndAddsOnlyItsLastRound`. No test has a spill between a page's read and its entry, or a ledger of 0.3.0.

## Cost

Two new log commands, from feature level 4. Such a bucket reads its keys once, and logs `batch-bytes` of earlier notifications for each heartbeat. Others are cleared at once, as before. Not measured.
