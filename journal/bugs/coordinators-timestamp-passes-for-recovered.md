# `changes` accepted a timestamp that a given-up coordinator had told

**Group.** A rule missed a path or another feature.

**Found by** a model that read the commit path, and shown by another on real nodes. It takes given-up nodes that serve on, fast clocks there, and a bare timestamp in place of a cursor. The list of changes then lacked a later write.

**Cause.** A store [refuses bare timestamps](changes-from-given-up-side.md) up to the highest that it had before a recovery. Java noted only those from the oracle, and Python only its starts.

**Fix.** Each client notes them where every answer passes: starts, commits and outcomes, whoever told them.

**Tests.** `KnownClusterTest.norDoesOneThatAnotherThanTheOracleHasTold`, and `test_a_store_remembers_its_commits_timestamp_for_a_recovery`.

**Cost.** One more short lock for each commit, which the store's lanes share. It was not measured.

**Left.** A store takes another's bare timestamp that is above its own first one. A model tester showed on real nodes that this loses a change, with no wrong clock: `known-issues/leads/changes-take-given-up-timestamp.sh`.
Both sides can issue the same number, so to remember each one that the store was told would not be enough. To refuse every bare timestamp that no hold has would be, and would delete this bookkeeping. That has not been tried. It reverses what `Snapshot.changes` promises, and `changedSince` takes no cursor.
