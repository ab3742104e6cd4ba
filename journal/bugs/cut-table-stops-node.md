# A table that is cut short stops its node

**Group.** Damage cost more than it had to.

**Found by** a model tester, on 0.5.0.

**How it showed.** A running node's table was cut to half. The node exited with 1, and its next start mended the table.

**Cause.** An open RocksDB can't drop a table that it can't read, so the node left that to the next start.

**Fix.** The node closes its folders and opens them again, in the same process, as it does after damage to its log. Each such boot had left its nodes on the heap, through a shutdown hook, which is now removed.

**Test.** `FlippedBitsTest.aNodeGoesOnPastATableThatIsCutShort` failed without the fix. The script that showed the bug passes.

**Cost.** To the cluster this is still a restart, of all the node's loops.
