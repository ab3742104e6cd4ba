# What the survivors can't tell a recovery

**Group.** Nothing that is left can know.

## Found by

Known from the design of recovery, and looked at again by a model. This is reasoning, not a run.

## How it showed

A recovery rolls back, and lists, an acknowledged commit at the very end of a current survivor's log. It does not list a transaction that
wrote in the lost bucket and had finished everywhere else.

## Cause

Take a survivor whose log ends with the unconfirmed commit of a transaction with one key. Either the other two replicas committed it and
told its owner so, or they elected a leader without it, rolled it back and told its owner that. All that is left is the same in both cases.
To complete it would invent a commit whose owner may have run it again.

A finished transaction leaves versions that name neither its primary nor its other keys, so nothing that is left knows that it wrote in the
lost bucket.

## Fix

None is possible for the first from what is left. Any key that does show the commit already completes it. What was wrong is that its owner
was then told "not committed": see [that entry](seen-commit-called-uncommitted.md). The second would need every version to carry its
transaction's keys. It stays within the period in doubt that the report gives.

## Test

`RecoveryFaultsTest.aCommitThatWasOverruledDoesNotComeBack` is the history in which completing it would be wrong.

## Cost

None.
