# An idle store wrote zstd after the cluster had been set to lz4

**Group.** A stale or partial view was trusted.

**Found by** a model tester, before the release. The changelog has the operator set a new cluster to `lz4` for programs of 0.6.0. A Java store that had been quiet since before that still wrote a page that those could not read.

**Cause.** It packed by the last frame that it had heard, however old, and a transaction that only writes hears none before it packs. Python takes its start first.

**Fix.** Once a second, each of a store's engines has a transaction take its start before it packs a large value. That replaces the rule for a store's first transaction.
To do so always would have given every such transaction its start before it has waited for room at the nodes.

**Test.** `CompressionTest.anIdleStoreHearsOfAChangeBeforeItWrites` failed without the fix.
