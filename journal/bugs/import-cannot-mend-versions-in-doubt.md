# An import could not mend versions that were in doubt

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes, before any release had it. After a recovery had torn a put of `Versions`, the import that the manual advises was refused.

**Cause.** An import had begun to read [heads](../newest-version.md), and reads of keys in doubt are refused.

**Fix.** It goes on without those. So it deletes no newer version of such a key: those in doubt are for the operator to delete.

**Test.** `RecoverCommandTest`, which failed without the fix. A batch that meets a doubt reads its heads one by one.

**Not tried:** a head that is damaged on all replicas, which probably still stops an import.
