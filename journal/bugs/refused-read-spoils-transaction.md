# A refused read spoiled a serializable transaction

**Group.** A rule missed a path or another feature.

**Found by** a model tester. After `getAll` of 100,001 keys was refused, the transaction could read no further key, and its commit conflicted on a key that it had never been shown. Python refused only at the commit.

**Cause.** Keys were noted one at a time, before the read, so the first 100,000 stayed.

**Fix.** Both clients note all of a call's keys or none, after the read and before its result is shown. So a read that times out leaves nothing either.

**Tests.** `FailedCallsTest.aRefusedReadIsNoDependency`, and its twin in `test_failed_calls.py`. Both failed without the fix.

**Cost.** A read that is too large is made before it is refused. Python still counts a listing against the limit only at the next get or at the commit.
