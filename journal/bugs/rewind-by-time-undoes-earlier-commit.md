# A rewind to a time undid a commit from before it

**Group.** A clock was trusted.

**Found by** a model tester, on real processes of 0.5.0.

**How it showed.** After six clean restarts of the oracle's leader, `rewind --to TIME` undid a write that had been acknowledged 2 s before that time, and exited with 0.

**Cause.** The command made a timestamp of the time by arithmetic, and timestamps were ahead. Every `--at`, `changes` and `feed create` did the same.

**Fix.** The oracle records which timestamp was the present one at which time (`Timeline`), and the commands ask it (`Times`). So do `top`, the message of a joined sweep and an observer's age, for the other direction. See [the design](../time-of-day.md).

**Test.** `TimeOptionsTest.aRewindGoesBackToItsTimeAndNoFurther`, `TimeOfDayTest` and `TimelineTest`.

**Cost.** Each ceiling in the oracle's log carries the marks: two at rest, and 512 at most, which is about 10 KB. A jump costs up to two more entries.
