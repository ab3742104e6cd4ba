# Releasing a hold stopped a queue

**Group.** Memory or size had no bound.

**Found by** a model tester, on real nodes with default settings.

**How it showed.** After a hold over 15 million deleted columns was released, the listing of the row's head failed after 30 s. It had taken 4 ms.

**Cause.** The deletions became tombstones, which RocksDB passes within one call. The listing asked for dead spans only when it saw a key, so it passed them all, and its result came too late each time.

**Fix.** `StoredKeys` gives each iterator bounds that keep it out of the dead spans, in both directions. A page that still takes long is taken over by the next copy.
RocksDB can also give up after so many tombstones, but its Java interface does not say where it stopped, so that was not built.

**Test.** `ReadsBesideErasureTest.aListingStillJumpsOverDeletionsOnceTheyAreTombstones` counts the tombstones that RocksDB passes. On a real node the head then always came within 0.5 s.

**Cost.** One more iterator for each span that a page jumps over. A node that has not listed the row before the release knows no spans, so until the row is compacted each listing there passes all the tombstones.
