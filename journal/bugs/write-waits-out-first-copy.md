# A write to a standby in its first copy waited for its whole timeout

**Group.** Two cases were taken for one.

**Found by** the model that had caused it, and shown on real processes by a model tester, before the release.

**How it showed.** `put` and `delete` exited with 3 after their timeout, and a gateway's `PUT` gave 503, which asks for another try. 0.7.0 refused them at once. `lhstore observers` timed out too.

**Cause.** [Snapshots now wait](copying-standby-denies-a-table.md) for the end of the first copy, and a write begins by taking one.

**Fix.** A transaction that has writes while it waits for its start is refused, in the client or in its coordinator. A list of no observers takes no timestamp.

**Test.** `FirstCopyTest`, and `test_a_standby_in_its_first_copy_gives_no_snapshot_and_denies_no_table`.

**Cost.** None. What takes its start before it shows any write still waits, and then names the first copy: `begin`, and `lhstore import`.
