# With a tiny `backlog-bytes`, the oracle kept a standby's buckets from copying

**Group.** Work starved, or waited in a circle.

**Found by** simulator seed 1750007000512, at ee9e101f.

**How it showed.** One bucket of an idle standby never began to copy. Its node also led the oracle.

**Cause.** A bucket fetches a page only while its node has under a quarter of `backlog-bytes` to write, which was 434 bytes. It looks in each tick, and in each the oracle had just logged a ceiling of 600 bytes. The default of that setting is 128 MiB.

**Fix.** Up to 2 KiB never count as a backlog for such loads.

**Test.** `SmallBacklogStandbyTest`, which failed without the fix.
