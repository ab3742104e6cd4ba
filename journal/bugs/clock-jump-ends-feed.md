# A jump of the clocks ended a feed

**Group.** A clock was trusted.

**Found by** the simulator, in seeds 90547 and 15903.

**How it showed.** A feed ended as too old after 14 s, without its ten minutes of notice.

**Cause.** Its limits went by the time of day. Of two machines the slower clock counts, so even one wrong clock could do it: the feed's time was pulled back, and the correction then looked like hours.

**Fix.** The control group's leader compares the time of day with the time that has passed, and moves the feeds' times by any jump. A new leader goes on from the table's last time. See [the design](../time-of-day.md).

**Test.** `FeedFaultsTest.clocksThatJumpEndNone`. The two seeds take another course by now, so they prove nothing.

**Cost.** Time in which the cluster is down no longer counts towards a feed's limit, or its lag.
