# A bucket size of 256 bytes was accepted

**Group.** Input was misread or not checked.

**Found by** a model tester, on 0.3.0.

**How it showed.** `configure --bucket-size 256B` split a store of 20 rows into hundreds of buckets, which never merge.

**Cause.** Any positive size passed.

**Fix.** The commands refuse a size below 16 KiB, and so does a node that is asked to configure one. A founding through the Java API or an older command is not checked, as a tester noted:
the simulator founds with less.

**Test.** A case of `UsageTest` failed without the fix. The script now exits 0.

**Cost.** A script that gave less than 16 KiB is refused.
