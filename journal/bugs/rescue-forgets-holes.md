# `node rescue` printed values that the node had refused as lost

**Group.** Two cases were taken for one.

**Found by** a model tester. An only replica lost a table, and later a table of its state. The rescue printed 1,500 overwritten or deleted values, and exited with 0.

**Cause.** `ReadOnlyVersions.read` gave "empty" for an error, so a list of holes that was unreadable passed for no holes.

**Fix.** The read fails. The rescue says that any key may be missing or old, and exits with 1. It still prints the keys: a lost state is a usual reason to set data aside,
few such folders have holes, and a refusal would make the last copy unreadable. Nothing left in the folder says which keys the holes had.

**Test.** `RescueTest.holesThatAreUnreadableDoNotPassForNone`.

**Cost.** A folder with a lost state gives exit code 1 even if it had no holes.
