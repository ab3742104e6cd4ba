# One misread at a start deleted a sound table, or set the whole folder aside

**Group.** Damage cost more than it had to.

**Found by** a model tester, on real processes, with a preloaded library that flips one bit of one read.

**How it showed.** The node read the table again, found every page right, and still deleted it. For a table of its own state, the folder went to `damaged/`. Keys were gone for good only with one replica.

**Cause.** A parity that repairs nothing gave the same answer as one that can't repair. So one failed checksum was proof, though the disk had no fault.

**Fix.** Damage must repeat. RocksDB is opened a second time, past the page cache, before any table is salvaged. And a folder is set aside only when the same place has ended two boots of the process. A third answer from the parity, "sound", would have left out the tables that have none yet.

**Test.** `PassingDiskFaultsTest.oneMisreadOfATableAtAStartCostsNothing`, for both kinds of table.

**Cost.** Real damage takes one more opening.

**Not covered.** A running node that misreads a block or a value twice, once in the read and once in the salvage, still makes a hole of it, which another replica mends.
