# A rewind skipped sound keys because of one lost old value

**Group.** Damage cost more than it had to.

**Found by** a model tester of [the change that lets sweeps pass lost keys](sweep-waits-at-lost-keys.md). A rewind put back 11 of 200 keys whose old and new values were both sound.

**Cause.** One key had no value since the loss, so its old one was unknown. The page then went on after the whole lost stretch, though the changes there could be listed.

**Fix.** Only that key is passed over, and reported.

**Test.** `LostRowsTest.aSweepTakesWhatWasWrittenIntoALostStretch` failed without the fix.

**Cost.** None.
