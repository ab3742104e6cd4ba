# A crash after a shrink took back a mend, and lost the value

**Group.** A record was missing or forgotten.

**Found by** a model tester who read [the fix for shrinking](shrink-drops-the-sound-copies.md). `configure --replicas 1` mended a flipped bit on the leader, and dropped both sound copies 0.1 s later. After a kill, no replica had the value.

**Cause.** A mend is in no log, and lasts only from the rows' next flush. The node vouched for its rows by the holes in its memory.

**Fix.** A node that is asked to vouch first flushes its mends. That also covers its word to a node that wants to drop old rows.

**Test.** `ResizeFaultsTest.fewerReplicasKeepTheLastSoundCopy` now ends with a crash. Two of its four cases failed without the fix.

**Cost.** One flush for such a question after a mend. While a node keeps mending, the answer waits, whichever bucket it is about.
