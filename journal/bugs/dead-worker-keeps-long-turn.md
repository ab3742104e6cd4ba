# A dead worker blocked a hot key for as long as it had once been paused (bounded, and open)

**Found by** a model tester, on ab5d6cda.

**How it showed.** A worker was paused for 40 s in its turn, and killed in its next. The key took no commit for 42 s.

**Cause.** The fix for slow functions lengthens a turn by the time that its holder was last away, without bound.

**Fix.** By at most 10 s, which is the longest function that can run three times in the default timeout. To end a turn when its connection closes is
untried.

**Test.** `HotRowsTest.aHolderThatWasOncePausedForLongHoldsTheKeyForElevenSecondsAtMost` failed without the fix.

The script, `known-issues/turns/dead-worker-keeps-long-turn.sh`, still fails, with 11 s in place of 42.

**Cost.** Such a death still costs 11 s, and a function of over 11 s can starve.
