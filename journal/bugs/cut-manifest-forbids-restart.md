# A manifest that is cut short forbids a restart

**Group.** A library or the system did something unexpected.

**Found by** a model tester, as a lead.

**How it showed.** With RocksDB's manifest empty or cut within its first records, the folder was refused as unusable. The node then exits with 2, and waits for an operator.

**Cause.** RocksDB reports an entry that is missing from the manifest. `Damage` did not know that text, and took it for a doubt.

**Fix.** It counts as damage, so the node sets its data aside and is refilled.

**Test.** `SpoiledFilesTest.aManifestThatIsCutShortIsDamageOrHarmless` cuts before and within each record. It fails without the fix.

**Cost.** None.
