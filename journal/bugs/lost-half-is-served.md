# The key that a torn transaction had lost was served with its older value

**Group.** A record was missing or forgotten.

**Found by** the authors of keys in doubt, as a limit. A model tester showed it on real processes of 0.7.0.

**How it showed.** The payee was refused, and the payer showed its older 100 as sound.

**Cause.** Only the surviving versions were tested. Their footprints name the other rows, and nothing read that.

**Fix.** The review collects those positions, also from undecided locks. They become one `stale` rule. Records of deletions stay while it stands, or a key that was settled by a deletion would be in doubt again.

**Test.** `DoubtsBesideOtherWorkFaultsTest.theRowThatLostItsWriteIsRefusedUntilItIsWritten` failed without it. So did `anUndecidedTransactionsLostWriteIsRefusedToo`.

Seeds check it too, and seed 81 caught the plant `doubt-serves-lost-half`.

**Cost.** A footprint has 20 bits of a position, so about one row in a million is refused with each such row. A transaction of 0.6.0 names the whole lost range. Scans there, and the erasure of deleted keys' names, wait for `keep --all`.
