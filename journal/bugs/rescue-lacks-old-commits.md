# Under a hold, `node rescue` lacked far more than a minute

**Group.** A rule missed a path or another feature.

**Found by** a model tester. The rescue lacked commits of 170 s before the fault, and exited with 0.

**Cause.** It reads only the tables. Under a light load those were written when the safe point passed the last flush, which is after a minute only with the default retention and no hold.

**Fix.** The rows flush by the clock too, once they have changes and have not been flushed for a minute. A checkpoint each minute would do as well, but writes all locks too.

**Test.** `RescueTest.commitsReachTheTablesWithinAMinuteUnderAHold`.

**Cost.** A flush a minute on a lightly loaded node under a hold, as without one.

**Later,** the rescue came to [replay the log](rescue-lacks-last-minute.md) too.
