# In its first copy, a standby denied its source's tables, and gave snapshots that were ahead of its first

**Group.** Two cases were taken for one.

**Found by** a model's independent check, and again by a model tester, on real processes.

**How it showed.** For some seconds it said "there is no table named pages". A snapshot from that time had a later timestamp than the next one, though it served no key. The check was first changed to allow both.

**Cause.** Its empty catalog passed for the source's. And until it shows a snapshot of the source, its oracle issues its own timestamps, which have to pass the source's.

**Fix.** Both clients report a missing name as unavailable while the first copy runs. The oracle marks its timestamps, and transactions and snapshots wait for unmarked ones. The nodes can't refuse those themselves, since `status` and the standby's own commands need them. The check is strict again.

**Test.** `FirstCopyTest`, and `test_a_standby_in_its_first_copy_gives_no_snapshot_and_denies_no_table`.

**Cost.** Java clients of 0.7.0 don't know the mark, and behave as before.
