# A refill puts keys in doubt for a transaction that a restore had undone

**Group.** A rule missed a path or another feature.

**Found by** `PointChoiceTest`. It takes a backup, overwrites 100 keys in one transaction, restores the backup, loses a node and refills it from that backup. All keys had the right value, but the other buckets refused theirs as `torn`.

**Cause.** The refill's rule counted every commit since the backup as lost in the refilled range. The other buckets still had that transaction among their old versions, although the restore had undone it everywhere.

**Fix.** If the backup is the restored one, the rule begins after the restore. Any other backup keeps its own timestamp.

**Test.** `aRefillTakesTheRestoredPointAndNoneThatTheRestoreUndid`, unchanged.
