# A full follower never gets the deletions

**Group.** Disk space was not counted or not freed.

**Found by** a model tester, on 0.3.0.

**How it showed.** Every key was deleted. Two nodes freed their space, and the full one kept all its values for good.

**Cause.** A full replica is sent no entries, deletions included, and with no spare node it never moves.

**Fix.** Its leader tells it the bucket's size, while a proven majority has all commits without it. If it has been full for 30 s and holds more than that, it deletes its replica, and takes a snapshot once it has room.

**Test.** `ReserveTest.aFullFollowerGivesUpItsRowsOnlyOnceTheOthersHaveDeletedThem`, where nothing was given up without the fix. The tester's script now ends healthy.

**Cost.** A new message, `Spared`, from feature level 4. Until the snapshot, a recovery has one outdated copy fewer to choose from.
