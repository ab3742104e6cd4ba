# A recovery rebuilt the oracle twice, and timestamps went back

**Group.** Late, repeated or concurrent work.

**Found by** simulator seed 7050477, at 08193c9d. It was the only wrong answer in the release's seeds.

**How it showed.** A snapshot read a key, and a later transaction then committed a write of it under that snapshot's timestamp.

**Cause.** A recovery had rebuilt the oracle on one node, which issued timestamps for 1.5 s. That node then lost its disk too, before the table had recorded the new oracle. It came back empty, found that the plan still told it to rebuild the oracle, and did so from the same gauge as before. Buckets had a guard against that, and the oracle had none. An old copy of the disk does the same.

**Fix.** Only a start that has itself gauged in the step before, by a confirmed table, rebuilds the oracle. Any other asks for all nodes to be gauged again. The second gauge is at least 10 s above the first, and is kept beside it, since the first still tells which old starts may have been repeated.

**Test.** `OracleRebuiltTwiceTest`, with an empty disk and with an old one. Without the fix, its timestamps go back by 4 s.

**Not covered.** A recovery in the middle of the upgrade from 0.6.0 works as it did there, since a control leader of that version would not gauge again.
