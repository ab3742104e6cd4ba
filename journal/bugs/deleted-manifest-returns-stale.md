# A manifest that was deleted under a running node returned stale

**Group.** A library or the system did something unexpected.

**Found by** a model, from reading.

**How it showed.** In a test, the manifest was deleted, the rows were flushed, and the process crashed. The start made the manifest anew from its copy, and the rows were back at before the flush. RocksDB then deletes the tables that it does not know.
Once the log has dropped those batches the start calls that damage, but by then the tables are gone, which a rescue would need.

**Cause.** RocksDB goes on writing to the deleted file. The copy opened the manifest by its name each time, and was silently put off.

**Fix.** The copy keeps the manifest open, so it has all that RocksDB writes. A copy that is deleted or cut under a running node is written anew. Before, it got a gap, and repaired nothing.

**Test.** `SpoiledFilesTest.aManifestThatIsDeletedUnderARunningNodeReturnsWhole`. Both cases failed without the fix. A clean stop hides the bug, since RocksDB then writes a new manifest.

**Cost.** One more open file.
