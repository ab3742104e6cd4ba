# `export /dev/stdout` replaces the file that it should add to

**Group.** Input was misread or not checked.

**Found by** a model tester, on 0.3.0.

**How it showed.** Three parts with `>> all.jsonl` each exited 0, and left 106 of 300 keys.

**Cause.** `export` followed the link through `/proc` to the shell's file, and renamed a new one over it.

**Fix.** A name that leads through `/proc` is appended to, as a pipe is.

**Test.** `WholeOrNothingTest.anExportToAnOpenDescriptorAddsToItsFile`. Without the fix the earlier line was gone.

**Cost.** None.
