# One fast clock ended leases, and made items due

**Group.** A clock was trusted.

**Found by** a model tester, on real processes of 0.5.0.

**How it showed.** One node of three was ten minutes fast for three seconds. Another claim then got an item 13 s into its lease of five minutes, and one that was due in five minutes.

**Cause.** The oracle followed its own clock forward, and the queue took timestamps for the time.

**Fix.** The oracle follows most clocks, and gives the time of day with each answer. The queue goes by that. See [the design](../time-of-day.md).

**Test.** `TimeOptionsTest.aQueueGoesByTheTimeOfDay`, `TimeOfDayTest` and `ClockTest`.

**Cost.** An oracle's leader that has not yet heard clocks that agree waits up to three heartbeats, 0.3 s, before its first timestamp.
