# A recovery's period in doubt started late if a bucket's clocks were ahead

**Group.** A clock was trusted.

**Found by** a model, by reading. A model tester showed it on real processes.

**How it showed.** `recover` said that writes since some time might be lost, and an earlier one was lost. Its lists of surviving writes and undone sweeps went by the same time.

**Cause.** A bucket's leader stamps its writes with the earliest of its own clock and all that it hears. If each of those is ahead, so is the stamp.

**Fix.** The plan asks two more clocks, and takes the earliest answer:

- The oracle's, through the survivor's newest timestamp. Those lists compare the time with timestamps, so no fast clock shortens them now.
- That of the machine which runs `recover`. The survivor's lead over it is subtracted. If the time is still in the future, the clocks have been set back since, and the report says "any write".

A node also remembers how far its time of day was set back while it ran (`Setbacks`), and that is subtracted from any time that it may have shown before.

We had [held this to be beyond any fix](doubt-with-all-clocks-ahead.md). That argument covers only part of what is left below.

**Then no clock at all.** That time still began late if the oracle's clock was ahead too, the survivor's had been set right, it had restarted since, and the recovery came later than their error. No time of day can be right there.
So a bucket's report now gives [a timestamp that its log vouches for](../keys-in-doubt.md#from-when-on), and the keys in doubt go by that. `TimeOfDayTest.aTimestampCoversItThoughAllThreeAreTrue` tests it.

**Test.** The six tests before it, and `LossesTest.theDoubtBeginsNoLaterThanTheSurvivorsNewestTimestamp`. The plants are `doubt-believes-fast-survivor`, `doubt-begins-in-the-future`, `doubt-ignores-setback` and `tables-doubt-ignores-setback`.

**Cost.** The period begins earlier by as long as the command takes to ask the survivor, and by as much as the operator's clock is behind. A setback also counts against later writes, until the clocks have passed the time from which they were set back.
