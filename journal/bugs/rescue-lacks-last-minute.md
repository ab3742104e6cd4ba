# `node rescue` printed overwritten and deleted values, and exited with 0

**Group.** A rule missed a path or another feature.

**Found by** a model tester. 1,000 keys were overwritten and 500 deleted on an only replica. The node was killed, and lost `LOG_END`. The rescue printed all the old values, though the log had the commits.

**Cause.** It read only the tables, which lag behind the log by up to a minute.

**Fix.** It also replays the log from the checkpoint, in memory, and puts the result over the tables' keys. A real `Node` does that (`LastChanges`), in an environment that reaches no disk and no peer. `ClosedLog` reads the segments, and changes none.

- Entries that the log does not yet call committed count if the node was the only voter. Otherwise their keys are named, and so are keys that are still locked. The command then exits with 1.
- If the checkpoint or a batch is unreadable, it says so and exits with 1. The batches before the gap count only if they reach as far as the tables, or they could put older values over newer ones.

**Options that lost.** A reader of its own for the log's commands would repeat the logic of buckets, splits and snapshots. Starting a node on a copy needs room for the copy, and refuses the same damage again.

**Tests.** `RescueCommandTest.commitsThatOnlyTheLogHasCountAndTheirLossIsTold`, and `LastChangesTest` for locks, undecided entries, splits and snapshots.

**Cost.** The newest values in the log must fit the command's heap. If they don't, it says so, and a smaller `--range` helps.

**What is left.** Without `LOG_END`, nothing shows that the log's last batches have vanished whole too. The command now says so and exits with 1, which the same test checks.
