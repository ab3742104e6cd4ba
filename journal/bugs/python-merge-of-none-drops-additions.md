# A Python merge function that returned `None` lost additions

**Group.** Two cases were taken for one.

**Found by** a model tester, on real processes.

**How it showed.** Two additions to a new key vanished, nothing was logged, and the queue went idle.

**Cause.** The fold took `None` after for equal to `None` before, and so for no change.

**Fix.** Every call of the function goes through one check, which raises `TypeError`. The fold is tried again, as in Java.

**Test.** `test_a_merge_function_that_returns_none_fails_and_loses_nothing`.

**Cost.** None.
