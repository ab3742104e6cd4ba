# A resumed import skipped lines that a restore had taken back

**Group.** A rule missed a path or another feature.

**Found by** a model tester. An import stopped, and the cluster was emptied and restored. `import --resume` exited with 0, and 5,000 of 10,000 keys were missing.

**Cause.** The bookmark was named after the cluster's generation, which a recovery changes and a restore does not.

**Fix.** The bookmark holds a cursor from before its run, and counts only if `changes` would accept that cursor's history. One of 0.5.0 has none, so the import starts again, and says so.

**Test.** `BulkCommandsTest.anImportThatIsResumedAfterARestoreStartsAgain`.

**Cost.** An import that 0.5.0 began is repeated from its first line.
