# One request, hold or clock can use up the timestamps

**Group.** A clock was trusted.

**Found by** a model's reading of 0.3.0.

**How it showed.** By reading, and then in tests. An order to advance the oracle to just below 2^62 was accepted, after which every timestamp is
invalid. A rebuilt oracle resumed above any node's clock and any hold, however far ahead.

**Cause.** Only the running oracle and the high-water mark knew of a latest time to believe.

**Fix.** `Timestamps.LATEST_BELIEVED` bounds the clocks and holds that a recovery goes by. An advance, or a restored backup, must leave over four
years of room.

**Test.** `NumbersAndClocksTest.theOracleRefusesToJumpToTheEndOfTheTimestamps` and `aRebuiltOracleBelievesNoClockOrHoldThatWouldUseUpTheTimestamps`.
Without the fix the order was accepted, and the oracle resumed at an invalid timestamp.

**Cost.** None.
