# Readers of several parts tore each other's lines

**Group.** Late, repeated or concurrent work.

**Found by** a model tester who read [the fix for a stopped follower](follower-tears-its-file.md), and ran the help's `--part I/N --ack >>FILE` for four parts at once. Acknowledged changes were in no whole line.

**Cause.** Each flushed its buffer within a line. That fix also let a reader cut a line that another was still writing.

**Fix.** A reader locks the file for each round, and looks for a torn line only under that lock.

**Test.** `FeedTest.aReaderLeavesAloneTheLineThatAnotherIsWriting`, which failed without the fix.

**Cost.** Readers of one file work in turn, and a paused one holds the others up.
