# One far commit timestamp stops clean-up

**Found by** a model, by reading.

**How it showed.** After one version with a commit timestamp of 2^61, another key's deleted value was still in a table a day later.

**Cause.** A node's stamps only rise, and none is below its version's commit. So all later writes waited for the safe point to pass that one. A bucket took any commit timestamp above the start.

**Fix.** `CommitCheck` refuses a commit, primary or secondary, that is over ten minutes ahead of the oracle. It asks the oracle only if the timestamp is that far ahead of both its last answer and the node's clock.
After a version that an earlier release accepted, [pruning](copy-under-hold-keeps-values.md) erases dead values, whatever the floor. `ErasureTest` and `RowsModelTest` cover that.

**Still open.** On such a node the floor stays below all new stamps. So deleted keys' names and the tombstones stay, and so does the space of value files. `ErasureTest` keeps the names as an expected failure.
To cap the stamps would let compactions drop the version before the far one, which reads still need. A draft copied each such predecessor to a note, and then raised the floor above the safe point.
It was dropped before it ran: it changed every read of an old version, and went by the node's clock, so it would also have set in on a sound cluster whose oracle is ahead.

**Test.** `FarCommitTest`. Without the fix both kinds of commit were answered with OK.

**Cost.** Two comparisons for each commit, and one question after the oracle has jumped. Not measured. A false timestamp within the margin holds clean-up back for up to ten minutes.
