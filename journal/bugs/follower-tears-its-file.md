# A stopped follower left half a line, and the next one appended to it

**Group.** Late, repeated or concurrent work.

**Found by** a model tester, with the manual's `changes --feed F --follow --ack >>FILE` and a SIGTERM. The next run's first change was in a line that was no JSON, and was acknowledged.

**Cause.** Buffers are flushed in the middle of lines, and a new run did not look at the file's end.

**Fix.** Before each round, the command cuts a last line that begins as JSON and does not end, or that a power loss has filled with zeros. Other text without a line break only gets one, as does a file that can't be read.
Writing whole lines would not have survived a power loss.

**Test.** `FeedTest.aReaderEndsOrCutsTheLastLineOfItsFile`, which failed without the fix.

**Cost.** None.
