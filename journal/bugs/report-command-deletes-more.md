# A command in a recovery's report deleted other keys

**Group.** Input was misread or not checked.

**Found by** a model tester, on 90e707d2.

**How it showed.** A sweep of the prefix `site1\0` was printed with `\x00`. Bash ends a word there, so the command deleted site10 and site11 too.

**Cause.** The quoting assumed that any bytes can be an argument.

**Fix.** A prefix with a NUL, or that is not UTF-8, is printed in hex inside brackets, which a shell refuses.

**Test.** `SweepTextTest.aShellRunsNothingOfACommandWhosePrefixIsNoArgument` failed without the fix.

**Cost.** Such a sweep must be given again from Java, as it was the first time.
