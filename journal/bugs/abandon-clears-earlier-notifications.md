# `restore --abandon` cleared notifications from before the restore

## Found by

A model, by reading.

## How it showed

A cluster with no key can have pending notifications of deletions and triggers. After an abandoned restore they were gone.

## Cause

A bucket that has been loaded into clears its rows and all its notifications.

## Fix

Those in memory stay if they are older than the restore.

Those on the shelf are still lost. They are rows among the loaded ones, and the store can clear only a whole range. To refuse such a cluster would stop restores that would have succeeded, and the memory has no room to take them all back first. A fix needs a clearing that spares rows by their age.

## Test

`ShelfFaultsTest.anAbandonedRestoreLeavesTheNotificationsFromBeforeIt` found none without the fix. `anAbandonedRestoreLeavesThoseOnTheShelfToo` is expected to fail.

## Cost

None.
