# `onSlow` blamed the function for a second behind a lock

**Group.** Two cases were taken for one.

**Found by** the [check of sharing](../independent-check-sharing.md).

**How it showed.** A coordinated transaction waited 3 s for a lock, and its first step began after 1.02 s. Time between steps is said to be the function's own.

**Cause.** A first read has no timestamp yet, so it counted for a transaction only if it brought the start. Behind a lock, the coordinator gives it up after a second.

**Fix.** It counts then too.

**Test.** `CulpritTest.aFirstReadThatItsCoordinatorGaveUpIsAStepToo`.
