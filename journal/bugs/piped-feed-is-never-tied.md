# A pipe's reader of all keys did not tie its feed

**Group.** Two cases were taken for one.

**Found by** a model tester, in [the fix for filtered readers](filtered-reader-skips-other-keys.md). After `feed ack` of all keys, a reader with a prefix could still acknowledge. The first reader was then refused, and had lost its changes.

**Cause.** A cursor without prefixes counted as "unknown keys".

**Fix.** `feed ack` takes it for all keys, since `changes` prints any prefixes. A program's bare cursor still says nothing, since a filtered reader may have saved it.

**Test.** `FeedTest.aPipesReaderOfAllKeysTiesItsFeedToo`, which failed without the fix.

**Cost.** None.
