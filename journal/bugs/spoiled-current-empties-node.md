# One bit in `rows/CURRENT` emptied a node

**Group.** Damage cost more than it had to.

**Found by** a model, by reading, while giving the log and the manifest their parities.

**How it showed.** RocksDB said "CURRENT file corrupted", which makes a node set all its data aside. On two replicas at once, that costs a recovery.

**Cause.** That file names RocksDB's manifest, and has no parity.

**Fix.** If the folder has just one manifest, and the file is missing or says anything else, it is written anew before RocksDB opens. A crash during that leaves the same state.
A parity lost: RocksDB replaces the file at each start, and a parity that lags would "repair" it to name a manifest that is gone.

**Test.** `SpoiledFilesTest.theFileThatNamesTheManifestMayBeSpoiledOrLost`, which failed without the fix. It replaces two cases of `DataFolderTest`, which expected damage.

**Cost.** One listing of the folder at a start.

**Not covered.** A crash may leave two manifests. Damage to the file is then still damage, since a guess could take the older. For larger damage see [the limits](../beyond-any-fix.md#open-but-not-beyond-a-fix).
