# A commit that a reader had seen was called uncommitted after a recovery

**Group.** Two cases were taken for one.

## Found by

A seed of the simulator, and then a model tester, on 0.3.0.

## How it showed

The answer to a coordinated commit was lost, and the bucket of its primary was rebuilt from a replica that had only the lock. The client was
told that it had not committed, and `transact` ran the function again.

## Cause

The recovery's rollback leaves an ordinary marker, which `Primaries` told before it looked at the bucket's period in doubt.

## Fix

For a transaction that began before its primary's bucket was rebuilt, the owner hears "too old" in place of "rolled back", and reports an
unknown outcome. Nodes still hear of the rollback, since they have locks to end. A recovery's question looks like an owner's, so it has a
new field, `Check.recovering`.

## Test

`RecoveredOutcomeFaultsTest.aCommitThatARecoveryUndidIsNotCalledUncommitted` got `ROLLED_BACK` without the fix.
`aRollbackThatTheSurvivorHasIsNotListed` guards the nodes' side. The plant is `recovery-rollback-told-to-owner`.

## Cost

A true rollback from before the loss is unknown to its owner too. The new field is not gated, since 0.3.0 ignores it. A node of 0.3.0 does
not send it, so a recovery in the middle of an upgrade may list a transaction that was truly rolled back.
