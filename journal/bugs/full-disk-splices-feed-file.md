# A disk that was full for a moment left a spliced line in a feed's file

**Group.** A library or the system did something unexpected.

**Found by** a model tester, on real processes, at 821164de.

**How it showed.** `changes --feed F --ack >>FILE` met a full disk, and room returned within milliseconds. The command failed, but the middle of the file kept a line made of two keys' halves. In one run `import` took it for a key that never existed.

**Cause.** After the failed write, a flush and then `close` each sent the whole buffer again, though a part had been written. The next run mends only a file's last line.

**Fix.** `Stdout` writes nothing after its first failure. All commands that print data use it.

**Test.** `StdoutTest.nothingFollowsAWriteThatFailedHalfway` failed without the fix.

**Cost.** None.
