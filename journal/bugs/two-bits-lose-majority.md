# Two flipped bits cost buckets their majority

**Group.** Damage cost more than it had to.

**Found by** a model tester, on 0.4.0.

**How it showed.** One bit flipped in a cold value on each of two nodes of five. `verify` read both, and 6 of 16 buckets had no leader until `recover --accept-loss`,
though every key had two sound copies. One bit and one dead node did the same, because the repair read the bit.

**Cause.** Any failed checksum ended the node, which set its whole folder aside and came back as an empty disk.

**Fix.** The lost keys become a hole in the rows, which is [mended from another replica](../mending.md). The node keeps its log, its votes and its other keys.

**Test.** `FlippedBitsTest` on real processes, `DamagedRowsTest` on real files, `MendFaultsTest`, and the fault `ROT` in the seeds. Five planted bugs are caught.
The tester's script now serves all 3,000 keys 3 s after `verify` began.

**Cost.** A read checks one list, which is empty on a sound disk. Compactions no longer compare their count of entries with the tables' own.

**Not covered.** See the end of [the design](../mending.md#limits).
