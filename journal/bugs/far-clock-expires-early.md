# A clock beyond 2100 makes keys expire early

**Group.** A clock was trusted.

**Found by** a model tester, on 0.3.0.

**How it showed.** The oracle's leader had such a clock for two minutes. A rule of 20 s then deleted a key 7 s after its write.

**Cause.** The oracle took the later of its own clock and the median, found it beyond belief, and so followed none. It went on at 7/8 of the speed,
and stamped new keys as old.

**Fix.** `Clock.wallOrLater` leaves out each clock that is beyond belief by itself. With none left, the oracle runs at full speed.

**Test.** `SweepFaultsTest.oneClockThatIsCenturiesAheadExpiresNothing`. Without the fix the keys were gone after 18 s.

**Cost.** None.
