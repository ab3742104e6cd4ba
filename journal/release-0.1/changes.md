# Changes during the first release

*What changed between the first whole version and the code that was released as 0.1.0.*

- Between machines, nodes and clients send far fewer packets: frames gather for up to two round trips, 4 ms at most.
- Overload feeds itself less: a client grows more patient when slow nodes prove to be alive, and nodes ask less often
  about slow transactions.
- Fixed: a request could be refused a third forward while its bucket was handed back to the preferred leader.
- Fixed: a bulk load made the balancer move replicas for nothing, and put all large transactions' primaries in a few buckets.
- While a hot row limits a store, `transact` holds new transactions back for up to 50 ms, which shortens the row's queue.
- `lhstore node undrain` and `Admin.undrain` cancel a drain.
- Failover is quicker, and a node that returns is sent less at once and leads nothing until it has caught up.
- Fixed: a clock that jumped ahead, or a restore, could make recent snapshots "too old".
- Fixed: many large values at once could exhaust a small node's heap, and large transactions could block each other
  until they timed out.
- Fixed: `verify` waited for its whole timeout when a replica moved away under it.
- Fixed: a node did not notice at its start that the disk had lost a value file that only old versions need.
- Storage takes less CPU and writes less. A node with the largest default budget takes about 0.5 GiB more of it at its start.
- On data beyond memory, the value cleaner goes through the keys in order and at the pace of the writes. Large values can
  take up to 4 times their live size meanwhile, if the disk has room. The metric `rows_value_sweeps_total` counts its passes.
- The crawl's tail is shorter: background threads yield to the loop and the log, collections are rarer, nodes take their
  checkpoints at different times, and overwrites no longer push keys out of the cache.
- A busy node no longer stalls for up to 200 ms when its heap reaches fresh memory. A node of 1 GiB or more now takes its whole heap once it
  is in use; that was always part of `--memory`. A node of over 2 GiB spreads its merges over more time.
- From Java 25 on, the client compresses values with native code.
- A node that returns catches up at a pace, so it takes longer to be healthy, and the commits hardly notice. The default of
  `tail-bytes` is now 1 GiB, as far as the heap allows. A lost node's buckets are shared out more evenly.
- Fixed: a transaction whose locks exceeded `lock-bytes` by themselves held up all writers of a node until it timed out.
- Fixed: a transaction of 64 MiB in small values or long keys could exhaust a small node's heap, also after its restart, or
  never commit. Rows of 16 bytes with [one binary prefix](../../docs/client.md#limits-and-settings) are now reserved.
- Fixed: a node that was cut off during a split counted as restarted for the new bucket, so one more failure stopped that bucket.
- Fixed: with keys of several KiB, RocksDB's indexes took many times a node's memory, and scans timed out.
- A bucket now survives the death of a node while a restarted one is still catching up.
- Fixed: after most data was deleted, freed value files could keep up to 4 GiB of the disk.
- Fixed: a node that had run out of file descriptors could stop, and a client that was slow to take its answers could be
  disconnected.
