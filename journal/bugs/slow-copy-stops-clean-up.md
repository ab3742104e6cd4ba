# No space returns on a node while it sends a bucket slowly (open)

**Found by** a model, by reading, and a model tester showed it on 0.3.0.

**How it showed.** A node sent two of its 16 buckets at 64 KiB/s. All keys were deleted, and 184 MiB of values stayed, with a retention time of 2 s.

**Cause.** A copy reads one RocksDB snapshot from start to end, with the old versions. RocksDB has one floor for all keys, so the copy holds that.

**Fix.** None: one was tried, and undone. In 435e8025 a copy moved on to a new snapshot whenever the safe point had risen by 5 s, and its log was to
catch up with its rows. The script passed. But such a copy first never ended if its range grew faster than it was read, then sent a growing row twice
over, which `LargeRowTest` caught, and at last [lost notifications](recovery-from-moving-copy.md), which is worse than space that returns late.
Raising the floor under one snapshot lost too: the snapshot would keep deleted small values in the tables, and erasure would count them as gone. A
floor for each range is untried.

**Test.** `known-issues/known/slow-copy-stops-clean-up.sh`, which is expected to fail.

**Cost.** None.
