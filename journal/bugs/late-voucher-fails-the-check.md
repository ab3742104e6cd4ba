# The simulator called a late voucher's run a second run

**Group.** The test was wrong.

**Found by** seed 20000033, at 0ae32869.

**How it showed.** "A notification was handled twice", for a row that is named like an index's, with ten runs for twelve changes.

**Cause.** Such a row notifies when its [voucher](../recipe-lookalikes.md) commits, which is a lock of its own, as a trigger is. `ObserverCheck` went by when the row's own lock committed. Here a trigger's run came between the two, so the voucher's run seemed to have no cause.

**Fix.** The voucher takes its key's place in the order of application. It adds no change, so each write still allows one run at most, and a write without a run is still a loss.

**Test.** The seed, in `failed-seeds.txt`.
