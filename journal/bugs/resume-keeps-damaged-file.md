# A resumed backup keeps a damaged file

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on 0.3.0.

**How it showed.** A backup was killed between its manifest and `SHA256SUMS`, and a file was damaged. `--resume` wrote the file again and exited 0, but the backup could not be restored.

**Cause.** `Contents.seal` adopted the first manifest, which named the damaged file.

**Fix.** A run whose files differ writes a manifest under a name of its own, and the first `SHA256SUMS` decides which counts.
Replacing the manifest lost: a late rival could then spoil a finished backup. Refusing lost too, since the manual promises the repair.

**Test.** `LateBackupWorkTest.aFileThatWasDamagedAfterTheManifestIsWrittenAgain`: without the fix the check found the damage.

**Cost.** Such a backup has `manifest.ATTEMPT.json`, and 0.3.0 calls it damaged. All others are as before.
