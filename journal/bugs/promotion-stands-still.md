# Other work took the room that was kept for a promotion

**Group.** Disk space was not counted or not freed.

**Found by** repeating the script of [an earlier bug](promotion-fills-disk.md), which failed in three runs of five.

**How it showed.** The copying stopped with 135 MiB free, of which a promotion needed about 100. The promotion stood still at 17 MiB, and scans failed.

**Cause.** The cleaner of value files takes overwritten values for garbage, and knew nothing of the kept room. Its moves take space until the safe point passes them, and the promotion holds that.
On real processes, the value files grew by about 45 MiB more than the promotion owed.

The simulator showed a smaller cause. A page was checked against the last measurement, without its own bytes or the other pages in flight.

**Fix.** The cleaner begins no move that would take from the kept room. A page needs room for itself and for those in flight. One that has found none is fetched again when there is room, or after a minute.

**What failed.** The second fix came first. Alone it changed nothing on real processes: free space still fell to 22 MiB.

**Test.** `ShortOfRoomTest.noValuesAreMovedIntoRoomThatIsKeptForAJob` and `StandbyRoomTest`, with plants. Only runs on real processes show that the node tells its cleaner of the room.

**Cost.** Close to its limit, a standby copies more slowly and keeps its garbage longer. It may wait for room before its disk counts as full.

**Not covered.** Only a bucket's leader checks a page. A follower with a smaller disk holds the copying back only once it counts as full.
