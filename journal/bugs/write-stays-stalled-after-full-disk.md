# A write stays stalled after a full disk has room again (open)

**Found by** a model, running `FullDiskTest` on a tmpfs of 400 MiB on a busy machine, during work on 0.4.0.

**How it showed.** In `writesWaitForRoomWhileReadsGoOn` the drain was still inside `RocksDB.write` over eight minutes after the room had come back.
RocksDB's log had a flush that met the full disk, a failure to save the options, and last "Stopping writes because we have 2 immutable memtables".
Of two more runs, one got past that case and the other was cut off. One run of 0.3.0 did not end within 130 s, twice the usual time, but no stack was taken of it.

One more run, after the changes to [the reserve](../reserve.md), did not end within 280 s. No stack was taken of it.

**Cause.** Not known. A lead: `JobSizes.fit` changes options while RocksDB has a background error, and again as it recovers, with a writer stalled. Another: RocksDB recovers only while no flush is queued, and a write that filled a second memtable has queued one.

**Fix.** None yet.

**Test.** `FullDiskTest`, only now and then. In the run that ended, `flushesGoOnWhereACompactionWouldNotFit` failed instead, since no compaction was pending. That cause is not known either.

**Cost.** By the code, the node calls its disk stuck after a minute, and stays so until it is restarted.
