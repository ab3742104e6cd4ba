# A restore that started over kept its first round's notifications

**Group.** Two cases were taken for one.

**Found by** seed 3400 of the simulator, on 6b04a459. It came with [the sparing of earlier notifications](abandon-clears-earlier-notifications.md), so no release has it.

**How it showed.** A restored key's observer ran once more than it had changes.

**Cause.** A restore that starts over has no timestamp yet, so a bucket took its own newest for that of the loads. A rollback marker had come after them, so they counted as earlier notifications, and were spared.

**Fix.** A bucket keeps the timestamp of its loads in its state.

**Test.** `ShelfFaultsTest.itsFirstRoundsNotificationsGoThoughARollbackCameAfterThem`, which fails without the fix.

**Cost.** One field in a bucket's state, from feature level 4.
