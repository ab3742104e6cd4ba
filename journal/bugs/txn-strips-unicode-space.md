# `txn` cuts a wide space off the last word

**Group.** Input was misread or not checked.

**Found by** a model tester, on 0.3.0.

**How it showed.** `delete tokyo` followed by U+3000 deleted the row `tokyo`, and `put` stored a shorter value.

**Cause.** The line was stripped of Unicode spaces, while words end only at ASCII ones.

**Fix.** The line is not stripped. The pattern for words already skips the spaces around them.

**Test.** `WholeOrNothingTest.txnKeepsAWideSpaceAtTheEndOfALine`. Without the fix the row was deleted.

**Cost.** None.
