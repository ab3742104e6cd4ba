# A claim missed an item that was due now

**Group.** A clock was trusted.

**Found by** a model tester, on real processes of 0.5.0.

**How it showed.** A Python crawler added each link with no due time, and stopped when `claim` gave nothing. Some crawls ended early, with no fault and one clock.

**Cause.** The item took the worker's time, and the claim that of its timestamp, which lags by up to a tick.

**Fix.** A claim asks for the cluster's time, and takes the worker's if that is ahead by at most 250 ms. Java does the same, for `Instant.now()`. In Python, "now" is the earlier of the worker's time and what the cluster last said plus the time since, so a fast clock on the worker delays nothing. See [the design](../time-of-day.md).

**Not done.** Giving the item its transaction's time would make `add` wait for the network, and it is not awaited.

**Test.** `test_an_item_that_is_due_now_is_claimed_at_once_whatever_this_clock_says`.

**Cost.** One more round trip for each claim and extension, and for opening a queue in Python.
