# The changes since a while ago lacked a commit

**Group.** A clock was trusted.

**Found by** a model tester, on real processes of 0.5.0.

**How it showed.** A key was written, and the oracle's leader was restarted six times. `changes --from Ns` reached back seconds before the write, and did not list it. By reading, `rewind --to 10m` likewise landed too late after a clock's step, and left bad writes in place.

**Cause.** The age was subtracted from the present timestamp, across stretches that the oracle had jumped over.

**Fix.** The oracle subtracts it from the time of day, and [looks that time up](rewind-by-time-undoes-earlier-commit.md). See [the design](../time-of-day.md).

**Not done.** The skips that retention uses would not do. They overstate on purpose, and leave out that timestamps run slowly while they are ahead.

**Test.** `TimeOfDayTest.aTimeFindsItsSnapshotThroughFailovers`, and `ofTwoClocksTheOneThatJumpsIsNotBelieved` for a step.

**Cost.** None beyond that of the timeline.
