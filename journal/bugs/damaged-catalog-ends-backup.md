# One bit in the newest catalog ended a continuous backup

**Group.** Damage cost more than it had to.

**Found by** a model tester. No point could be read and none was added, and the manual's remedy did nothing.

**Cause.** Only the newest of eight catalogs was ever read.

**Fix.** If its checksum fails, the newest sound one stands in under its number, so the next change is written above it. Readers get a warning, since the newest point may be missing.
If it is, the feed is ahead of the catalog, which already calls for a full copy. A catalog with a sound checksum and an unknown format is still refused: an older one must not replace a later release's.

**Test.** `DamagedPointsTest.anEarlierCatalogStandsInForADamagedOne`, which failed without the fix.

**Cost.** None while the catalog is sound. A folder that only the damaged one named is never erased.
