# A quota in one of RocksDB's tables stops the node

**Group.** A library or the system did something unexpected.

**Found by** a model, from reading. A script then showed it on a real node.

**How it showed.** Writes to tables failed with `EDQUOT` for five seconds, and the node exited.

**Cause.** RocksDB recovers by itself only from `ENOSPC`. After any other error it refuses writes until it is opened again.

**Fix.** The listener that takes back a compaction's error at a damaged table does so at a quota too, and RocksDB tries it again. The same for flushes [hung the node](passed-quota-hangs-node.md).
So after any other such error the node opens its folders again, until there is room. To do only that would have restarted the node at every compaction that does not fit.

**Test.** The quota case of `FailingDeviceTest` failed without the fix. The script that showed the bug passes.

**Cost.** A compaction that does not fit is tried again and again.

**Not covered.** No real quota was tried. A process that is started at its quota exits with 3, and is started again by its service manager.
