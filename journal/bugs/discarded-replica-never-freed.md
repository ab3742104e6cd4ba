# A full node never gets back the room of a replica that it gave up

**Group.** Work starved, or waited in a circle.

**Found by** a model, trying a tester's lead on real processes during work on 0.4.0.

**How it showed.** Most keys were deleted, and the full node of three gave up its replicas. Another node was killed at that moment. The full node took new copies until half
of its reserve was left. After 155 s it held 37 MiB of data in about 390 MiB, and reads and deletions still stood still.

**Cause.** What a node gives up is freed once the safe point passes it. The safe point waited for the buckets that needed a new copy on that node: their leaders could commit
nothing, but went on reporting, so they were never excused.

**Fix.** A leader reports that it waits for a full replica, and is then excused like a silent one. So is that of [a bucket whose full replica has missed too much](full-follower-overrun.md).

**Test.** `ReserveTest.cleanUpGoesOnBesideALeaderThatWaitsForAFullFollower`, in which the safe point stood still without the fix.
On real processes, with `repair-millis` at 8 s and 5 s of retention, all reads and deletions now worked 24 s after the kill.

**Cost.** A new field in a leader's report, which an older control leader ignores. Those buckets still wait for the excusal and the retention time, up to about two minutes by default.
