# `put greeting -hello` exits 0 and stores nothing

**Group.** Input was misread or not checked.

**Found by** a model tester, on 0.3.0.

**How it showed.** It printed the help, with exit 0. Any other leading dash exits 2.

**Cause.** picocli read the word as `-h` with more short options behind it.

**Fix.** Short options are no longer clustered.

**Test.** `WholeOrNothingTest.aValueThatBeginsLikeTheHelpOptionIsNotTakenForIt`. Without the fix the exit code was 0.

**Cost.** None.
