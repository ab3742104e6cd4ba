# A fast clock ends a hold early

**Group.** A clock was trusted.

**Found by** a model tester, on 0.3.0.

**How it showed.** With the control group's leader running at twice the speed, a hold of 100 s was gone within 75 s.

**Cause.** Holds were counted down by that node's monotonic clock alone.

**Fix.** `ClusterClock` runs as fast as the slower of that clock and the median of the live nodes' reports, and never steps. To end a hold only once
the median time of day has passed its end lost: a step back of most clocks would have kept it for as long as the step. A fast clock on the oracle's
leader still shortens the plain retention time by its own ratio.

**Test.** `NumbersAndClocksTest.aFastClockDoesNotShortenAHold`. Without the fix a hold of 40 s was gone after 37.

**Cost.** A hold may last a few tenths of a second longer.
