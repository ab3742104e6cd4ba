# A backup's full place kept the folders that it no longer needed

**Group.** Disk space was not counted or not freed.

**Found by** a model that [read the code](../continuous-backup-check.md).

**Cause.** Pruning first wrote a catalog without the old points, and only then erased retired folders. With a point to drop and no room for that catalog, it never got so far, even if a whole replaced copy was due to go.

**Fix.** If the catalog can't be changed, what the present one has retired is still erased.

**Test.** `PointFaultsTest.aFullPlaceGetsBackTheRoomOfItsRetiredFolders` failed without the fix. Its files are in memory.

**Not covered.** A full place with nothing retired was [fixed later](full-place-keeps-points.md).
