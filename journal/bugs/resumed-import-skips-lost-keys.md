# `import --resume` skipped lines that a recovery may have lost

**Group.** A rule missed a path or another feature.

**Found by** a model that read the manual's caveat.

**How it showed.** After `recover --accept-loss`, a resumed import went on after its last line and exited 0, whatever had become of the earlier keys.

**Cause.** Its place was saved under the cluster's id, which a recovery keeps.

**Fix.** It is saved under the generation, so the import starts at the first line after a recovery, and says so.

**Test.** `RecoverCommandTest.aResumedImportSkipsNothingThatARecoveryMayHaveLost` failed without the fix.
