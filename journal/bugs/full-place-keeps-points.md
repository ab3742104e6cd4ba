# A backup's full place could not drop its points

**Group.** Disk space was not counted or not freed.

**Found by** a model that [read the code](../continuous-backup-check.md).

**Cause.** A shorter `--keep` and the dropping of points each write a new version of the catalog, and nothing may be erased before that.

**Fix.** If a version can't be written, the seven that are older than the present one are emptied, and it is tried once more. A reader that meets an empty one reads the newest.

Deleting them would have been simpler, and wrong. A paused director could then claim a free name just behind the newest, and take its change for made.
A spare file was not built: it would have to grow with the catalog, as the old versions do by themselves.

**Test.** `PointFaultsTest.aPlaceWithNoByteFreeTakesAShorterTimeAndDropsItsPoints` failed without the fix. `aDirectorThatIsPausedWhileVersionsAreEmptiedUndoesNothing` fails if they are deleted.
On a real tmpfs with no byte free, `--keep 2s` was taken, room came back, and points resumed.

**A place that refuses even an empty file**, such as one with no inode left, can't have its versions emptied. So a ninth version stays, which no writer trusts, and is deleted first.
Each new version makes another one spare. `aPlaceThatRefusesEvenAnEmptyFileTakesAShorterTimeAndDropsItsPoints` shows it in memory. It was not tried on a real file system.
