# A promotion never passed a lost value

**Group.** Damage cost more than it had to.

**Found by** a tester, a model, on real processes.

**How it showed.** One bit flipped in the old value of a key that a standby with one replica had copied anew. After the promotion, scans and backups failed for good, and the key could not be written or deleted.

**Cause.** The promotion must read the old value to write it again. It tried for ever, and the write that would have cured the key waited for it.

**Fix.** Once no replica has the value, the promotion logs a hole that also covers the later versions. So the key is an ordinary lost one: an error until it is written. A lost stretch is passed in the same way.
Only skipping the key would have shown a value of a snapshot that was given up.

**Test.** `StandbyFaultsTest.aPromotionPassesALostKeyWhichFailsUntilItIsWritten`, for an old value, a new value and a stretch.

**What failed.** The first version added the key to the page before it read the value. The read threw, and the write without a value deleted the key. The test caught that.

**Cost.** A field in the log, from feature level 6 on.
