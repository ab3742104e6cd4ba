# `node rescue` took a cut manifest for whole

**Group.** Two cases were taken for one.

**Found by** a model tester. With the manifest cut short, the rescue printed 1,500 values that had been overwritten or deleted two minutes before, and exited with 0.

**Cause.** RocksDB takes a cut for a torn end, and shows the tables of that time. Nothing compared those with anything else.

**Fix.** The rescue asks two witnesses, and exits with 1 and the reason if either objects. `PARITY` knows how long the manifest was. But a start that gets past the cut writes a new manifest and a new parity.
So the rescue also asks the log, which drops a batch only once the tables have it: it must not begin after the tables' end.

A table that the manifest does not list proves nothing, since every crash during a compaction leaves some. The rescue does not read such tables.

**Test.** `RescueTest.aCutManifestDoesNotPassForWhole`, with and without a start in between.

**Cost.** The first batch of each log segment is read.
