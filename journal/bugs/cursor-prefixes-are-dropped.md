# A program dropped the prefixes of a printed cursor

**Group.** Input was misread or not checked.

**Found by** a model tester, in [the fix for filtered readers](filtered-reader-skips-other-keys.md). Python acknowledged a filtered reader's cursor for all keys, and their reader lost 100 changes.

**Cause and fix.** Both clients read such a cursor and ignored its end. They now refuse it, so only the commands, which know its meaning, take it.

**Test.** The end of `FeedTest.nobodyReadsKeysThatAnAcknowledgementHasPassedOver`.

**Cost.** A program that takes its cursor from `changes --feed` with a prefix must cut it at the first slash.
