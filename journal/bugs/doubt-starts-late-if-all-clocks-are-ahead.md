# A recovery's period in doubt started late if a bucket's clocks were ahead

**Found by** a model, by reading. A model tester showed it on real processes.

**How it showed.** `recover` said that writes since some time might be lost, and an earlier one was lost. Its lists of surviving writes and undone sweeps went by the same time.

**Cause.** A bucket's leader stamps its writes with the earliest of its own clock and all that it hears. If each of those is ahead, so is the stamp.

**Fix.** The plan asks two more clocks, and takes the earliest answer:

- The oracle's, through the survivor's newest timestamp. Those lists compare the time with timestamps, so no fast clock shortens them now.
- That of the machine which runs `recover`. The survivor's lead over it is subtracted. If the time is still in the future, the clocks have been set back since, and the report says "any write".

We had [held this to be beyond any fix](doubt-with-all-clocks-ahead.md). That argument covers only what is left below.

**What is left.** The oracle's clock was ahead too, the survivor's has been set right, and the recovery comes later than their error. A run with right clocks and later writes leaves the same disks and clocks.
Or the operator's clock is as far ahead as all others. `TimeOfDayTest.soItDoesThoughBothAreTrue` is expected to fail.

**Test.** The three tests before that one, and `LossesTest.theDoubtBeginsNoLaterThanTheSurvivorsNewestTimestamp`. The plants are `doubt-believes-fast-survivor` and `doubt-begins-in-the-future`.

**Cost.** The period begins earlier by as long as the command takes to ask the survivor, and by as much as the operator's clock is behind.
