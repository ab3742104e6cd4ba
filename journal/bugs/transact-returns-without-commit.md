# `transact` returned, and nothing was committed

**Group.** Two cases were taken for one.

**Found by** a model tester. A function near its 64 MiB caught the `LimitExceededException` of `putBack`, as the manual allows, and returned. None of its 670 pages was stored.

**Cause.** `putBack` is a deletion and a put. When only the first fitted, it rolled the caller's transaction back, so as not to lose the item. `transact` took that for the function's own rollback.

**Fix.** The buffer of writes has a savepoint, `allOrNone`, and every recipe's call of several writes runs in one, in both languages. No library call rolls a caller back any more.

**A sibling.** A Java function that called `commit()` itself and caught its failure also made `transact` return. That failure now counts as thrown, unless the function calls `rollback()`. Python's functions can't commit by themselves.

**Options that lost.** Checking the room first needs each recipe to predict its keys' sizes, triggers included, which is the same sum written again. A savepoint outside the `Transaction` interface would silently do nothing for a user's wrapper.

**Tests.** `FailedCallsTest.aRefusedPutBackKeepsTheClaimAndTheTransaction` and `transactDoesNotReturnAfterACommitWhoseFailureTheFunctionHasCaught`, and `test_failed_calls.py`. All failed without the fix.

**Cost.** One more method in `Transaction`, and a small record for each write within a savepoint.
