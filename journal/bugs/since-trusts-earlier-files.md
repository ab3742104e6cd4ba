# `backup --since` followed a damaged backup

**Group.** A rule missed a path or another feature.

**Found by** a model, by reading. The manual admitted it.

**How it showed.** With one bit flipped in a full backup's file, a later `--since` succeeded. Neither it nor any that followed could be restored.

**Cause.** Only the manifests of the earlier backups were read.

**Fix.** Before it claims its place, an incremental backup has the nodes read every file of the chain, as `restore --check` does. If that fails, it writes no file and asks for a full backup, while the cluster still has the data.
To check only sizes, or only the last link, would be cheaper, and would miss this case.

**Test.** `IncrementalBackupTest.noBackupFollowsAChainWithADamagedFile`, for nodes and for the command alone. It failed without the fix.

**Cost.** Each incremental backup reads the whole chain, [before it takes its snapshot](long-chain-check-ends-backup.md). It still writes only the changes. Earlier backups can't be in storage that must be thawed first. Not timed.

**Not covered.** Damage that comes after the check shows at the next backup. `--resume` does not check again.
