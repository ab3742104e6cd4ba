# A write stays stalled after a full disk has room again

**Group.** Work starved, or waited in a circle.

**Found by** a model, running `FullDiskTest` on a tmpfs of 400 MiB on a busy machine, during work on 0.4.0.

**How it showed.** In `writesWaitForRoomWhileReadsGoOn` the drain was still inside `RocksDB.write` over eight minutes after the room had come back.
RocksDB's log had a flush that met the full disk, and last "Stopping writes because we have 2 immutable memtables".

**Cause.** A write that waits for a flush inside RocksDB holds the queue of writers. If that flush meets a full disk, RocksDB's recovery must enter the queue to flush again.
So each waits for the other. The test confirms the conditions; no native stack was taken.

**Fix.** No write waits inside RocksDB. `Writes` has it refused instead, and tries again.

**Test.** `StalledWriteTest.aWriteThatWaitsForAFlushGoesOnOnceThatHasRoom` holds the flush until a write is stalled, and then fails it with tables that are links to `/dev/full`.
Without the fix the write had not ended after 40 s. `FullDiskTest` now ends.

**Cost.** A stalled write looks again each millisecond. While RocksDB slows writes, as from 30 tables in level 0, they get about half of its rate, by arithmetic. Not measured.

`FullDiskTest.flushesGoOnWhereACompactionWouldNotFit` then failed at its check that a compaction is pending, since jobs shrink until they fit. It now starts with less free than one stage,
so that none may begin, and checks that the one which is due exceeds the free space. It times out if `CompactionRoom` sets no limit.
