# Fewer replicas kept only the damaged copy, if its page was cached

**Group.** A library or the system did something unexpected.

**Found by** a model tester, who flipped a bit below the leader's file system. `configure --replicas 1` dropped both sound copies, and the value was gone after a reboot.

**Cause.** `RowCheck` read the bucket by an ordinary export, which the kernel's cache or RocksDB's answered.

**Fix.** It first takes the steps of `Rows.bypassCaches`. They drop the cached pages of the range's value files, and check each of its tables from the disk, as the scrub does.
Dropping a table's pages would not be enough, since RocksDB has blocks in its own cache.

**Tests.** `ResizeFaultsTest.fewerReplicasKeepTheLastSoundCopy`, whose cached cases failed without the fix, and `ScrubTest.soDoesAnExportOnceCachesAreBypassed` for the real files.

**Cost.** Each such reading goes to the disk, and takes whole tables, also those that other buckets share. Buckets that share its value files lose their cached pages. This was not measured.
