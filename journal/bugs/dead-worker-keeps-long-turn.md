# A dead worker blocked a hot key for as long as it had once been paused

**Group.** A deadline was missing or wrong.

**Found by** a model tester, on ab5d6cda.

**How it showed.** A worker was paused for 40 s in its turn, and killed in its next. The key took no commit for 42 s.

**Cause.** The fix for slow functions lengthens a turn by the time that its holder was last away, without bound.

**Fix.** A bound of 10 s came first, and left a gap of 11 s. Now the leader guesses nothing: every turn lasts 1 s from its grant or its last renewal, and
a live holder renews it. It stops once a run has taken three times as long as its earlier runs together, so a function that hangs lets go.

**Test.** In `HotRowsTest`: `aHolderThatWasOncePausedForLongAndDiesHoldsTheKeyForOneTurn`, which fails without the fix, and `aFunctionThatHangsInItsTurnLosesIt`.

**Cost.** A new message at feature level 4, for each held key every 300 ms. Older clients, and all clients until an upgrade is finished, have turns of 1 s as in 0.3.0.
