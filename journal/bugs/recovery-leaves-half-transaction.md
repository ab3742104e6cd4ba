# A recovery left half a transaction, and served it

**Group.** A record was missing or forgotten.

**Found by** reading the design. A model tester showed it on real processes.

**How it showed.** A transfer of 40 committed while one replica was down, and the bucket's other two disks were lost. After the recovery the rows had 100 and 40. Likewise, a commit that a reader had seen was rolled back, and its key showed the old value.

**Cause.** A version did not name its transaction's other keys, so nothing that was left knew of the lost write.

**Fix.** The lost write [can't be brought back](../beyond-any-fix.md#half-a-transaction). What is left is now [found and refused](../keys-in-doubt.md) until an operator settles it.

0.6.0 printed the keys that were last written in the time in doubt instead. That list ended at 100 keys, most of them sound, and reads went on.

**Test.** `DoubtFaultsTest`, and `RecoverCommandTest` on real processes. Seeds with a recovery compare the list with what clients wrote. The plants begin with `doubt-`.
