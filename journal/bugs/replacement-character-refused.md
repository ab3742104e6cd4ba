# The commands refuse valid UTF-8 that holds U+FFFD

**Group.** Input was misread or not checked.

**Found by** a model tester, before 0.4.0.

**How it showed.** `get`, `delete` and `scan --after-row` refused a row that `import` had stored and `scan` had printed.

**Cause.** The JVM decodes each bad byte of an argument to U+FFFD, so every such character was taken for one.

**Fix.** Arguments that hold it are compared with the bytes in `/proc/self/cmdline`, and refused only if they differ or that can't be read.

**Test.** `ClientCommandsTest.anArgumentMayHoldTheReplacementCharacterButNoByteThatBecomesIt`.

**Cost.** None.
