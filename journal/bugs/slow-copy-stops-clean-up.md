# No space returns on a node while it sends a bucket slowly

**Group.** Disk space was not counted or not freed.

**Found by** a model, by reading, and a model tester showed it on 0.3.0.

**How it showed.** A node sent two of its 16 buckets at 64 KiB/s. All keys were deleted, and 184 MiB of values stayed, with a retention time of 2 s.

**Cause.** A copy reads one RocksDB snapshot from start to end, with the old versions. RocksDB has one floor for all keys, so the copy holds that.

**Fix.** After 15 election periods, about 10 s, `RowFeed` reads the rest of the snapshot into `spill/` and closes it. The receiver gets the same bytes as before.
A copy that outlasts `erase-millis` fails the sender's health.

**Still open.** The chunks leave twice the reserve free, as much again as they take, and [all that tails may need](read-ahead-starves-tail.md). Without it the copy holds the floor as before.

**What failed.** One fix was undone. In 435e8025 a copy moved on to a new snapshot whenever the safe point had risen by 5 s, and its log was to
catch up with its rows. The script passed. But such a copy first never ended if its range grew faster than it was read, then sent a growing row twice
over, which `LargeRowTest` caught, and at last [lost notifications](recovery-from-moving-copy.md), which is worse than space that returns late.
Raising the floor under one snapshot lost too: the snapshot would keep deleted small values in the tables, and erasure would count them as gone. A
floor for each range is untried.

**Test.** `SlowCopyTest`, which failed without the fix, and has the nearly full disk as an expected failure. With the tester's script the values now went from 184 to 63 MiB.

**Cost.** The rest of a slow copy is written to the sender's disk and read again, at the disk's speed. Not measured.
