# A refused `finish` had finished some items

**Group.** A rule missed a path or another feature.

**Found by** a model tester. `finish` of 1,000 claims threw for lack of room. The worker committed its other work, and 491 items (415 in Python) were gone with no result.

**Cause.** It deleted key by key, with no undo. `Combiner.add` had the same bug in 0.3.0, and got an undo of its own, which replaced its puts by deletions. That still left their triggers and their room taken.

**Fix.** Both use [the savepoint](transact-returns-without-commit.md), and the combiner's own undo is gone.

**Tests.** `FailedCallsTest.aRefusedFinishHasFinishedNone` and `aRefusedAdditionLeavesNoTrigger`, and their twins in `test_failed_calls.py`. All failed without the fix.

**Cost.** None beyond the savepoint's.
