# A node that opened its folder again left work and files behind

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on a real node whose manifest met a simulated quota.

**How it showed.** With a continuous backup, six reopenings took the process from 45 to 60 threads. And 356 failed openings, one a second, left as many files in `rows/`.

**Cause.** Closing a loop closed neither its errands nor its client of a standby's source. An old carrier could even go on beside the new one, since the job still named its node.
The files were empty write-ahead logs: RocksDB begins one at each opening, though the store writes to none, and deletes the old ones only when an opening succeeds.

**Fix.** `LoopServer.close` closes both. Errands and carriers are abandoned, their clients are closed, and they get no new one, so the cluster sees what it would after a crash.
It does not wait for their threads, since a backup's mount may hang. An opening that fails for lack of room deletes the empty logs.

**Tests.** `NodeErrandsTest`, and `FAILED_OPENINGS_DO_NOT_PILE_UP_FILES` in `FailingDeviceTest`, which failed without the fix. No test covers the source's client.
On a real node, ten reopenings then left 49 or 50 threads each time, and no old node or client on the heap. Resident memory still went from 250 to 300 MB, which was not traced.

**Cost.** None known.
