# `status --check` passed beside a stalled lock

**Group.** A report or advice was wrong.

**Found by** a model tester, in the [check of sharing](../independent-check-sharing.md).

**How it showed.** A live client kept a lock, and reads of its key timed out. `status` warned, and `--check` exited 0.

**Cause.** A node reported the lock only as a sentence among its warnings, which health does not look at.

**Fix.** It also sets a flag, and the cluster is unhealthy while any node has that.

**Test.** `CulpritTest.aStalledHolderIsNamedAndEnded` failed without the fix.

**Cost.** One client whose lock keeps others waiting for 5 s now holds up a script that waits for health. A node's own `/health` still passes, since a restart would not help.
