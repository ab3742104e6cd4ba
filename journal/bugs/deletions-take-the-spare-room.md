# Deletions took the room that their compaction needed

**Group.** Disk space was not counted or not freed.

**Found by** `TightDiskTest.deletionsMakeRoomWhereTheLargestTableDoesNotFit`, which once did not end. It then passed 150 times. With random pauses in its writer and in compactions it failed 5 times in 84.

**How it showed.** In two ways. Tombstones lay above tables of 8.4 MB for good, with 17 MB free. Or the disk filled to the last byte while the [spare file](no-room-for-one-table.md) still held 15 MB.

**Cause.** The spare file has room for the largest table and the margins of a piece: a quarter more, and two flushes. The deletions' own 5 MB came out of those margins, and then no piece fitted.
And the file went only when a compaction was refused, but the deletions could fill the disk before one was due.

**Fix.** If no piece fits and the spare file is gone, one step may use all the room beyond one flush. The file also goes when the tables grow while a flush would not fit.

**Test.** `andWhereOnlyATableAndAQuarterAreEverFreeBeyondAFlush` and `theSpareRoomGoesBeforeTheNodesOwnFlushesFillTheDisk`, which both time out without the fix. The runs with pauses then passed 150 of 150.

**Cost.** A program that goes on filling the disk gets the spare room sooner.

A later timeout of the first test had [another cause](piece-refused-for-ever.md).
