# After a power loss, `import --resume` failed for ever

**Group.** A record was missing or forgotten.

**Found by** a model tester, with the importer's home folder on XFS. Each try gave a parser's error, and the advice to try again.

**Cause.** The bookmark was renamed into place without a sync, and came back empty.

**Fix.** The file and its folder are synced. A damaged bookmark is named, with the advice to import without `--resume`.

**Test.** `BulkCommandsTest.anImportThatFailedAsItFinishedIsNotRepeated` has the empty file. Only the tester's script has a real power loss.

**Cost.** Two syncs a second on the importer's machine.
