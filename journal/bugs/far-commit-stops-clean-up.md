# One far commit timestamp stops clean-up

**Group.** Disk space was not counted or not freed.

**Found by** a model, by reading.

**How it showed.** After one version with a commit timestamp of 2^61, another key's deleted value was still in a table a day later.

**Cause.** A node's stamps only rise, and none is below its version's commit. So all later writes waited for the safe point to pass that one. A bucket took any commit timestamp above the start.

**Fix.** `CommitCheck` refuses a commit, primary or secondary, that is over ten minutes ahead of the oracle. It asks the oracle only if the timestamp is that far ahead of both its last answer and the node's clock.
After a version that an earlier release accepted, [pruning](copy-under-hold-keeps-values.md) erases dead values, whatever the floor. `ErasureTest` and `RowsModelTest` cover that.

That left the floor below all new stamps, so deleted keys' names, the tombstones and the space of value files stayed. `FarCommits` now [lets the floor rise](../far-commits.md).

**Test.** `FarCommitTest`. Without the fix both kinds of commit were answered with OK. Without `FarCommits`, `ErasureTest` finds a deleted name after a day, and 40 MB of cleared values keep their space. In a folder that 0.4.0 had written, that release left the name in three files, and this code in none.

**Cost.** Two comparisons for each commit, and one question after the oracle has jumped. Not measured. A false timestamp within the margin holds clean-up back for up to ten minutes.
