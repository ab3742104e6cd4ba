# Python's `transact` reruns a `changes` whose history is gone

**Group.** Two cases were taken for one.

**Found by** a model tester, by reading, before 0.4.0.

**How it showed.** The function ran 226 times, until the timeout, before `TooOldError` came.

**Cause.** Every refusal as too old marked the attempt as beaten, also one that was about the earlier timestamp.

**Fix.** As in Java, the client asks whether its own snapshot is too old, and reruns only then.

**Test.** `test_tls_and_a_snapshot_that_outlives_the_retention`. `test_changes_that_a_recovery_ends_are_run_again` guards the other case.

**Cost.** One request after such a refusal.
