# A rewind undid a later deletion of versions

**Group.** A rule missed a path or another feature.

**Found by** a model, by a test. A worker deleted a key with `Versions` while a rewind ran, and an old version then came back.

**Cause.** A rewind spares the columns that were written after it began. The deletion could write only the versions that it saw.

**Fix.** It also deletes number 0, which never exists. A step brings no version back if that and the [head](../newest-version.md) have changed since the rewind began.
The step depends on that read, so a deletion that comes before its commit makes it fail.

**Test.** `ImportedRecipesTest`, where it was an expected failure. The race with a step's commit has no test.

**Costs.** A rewind makes one more read, and checks it at the commit, for each key whose versions it brings back. That was not timed.

**What it leaves.** Clients of 0.7.0 write no such mark, and nodes of 0.7.0 ask for none.
