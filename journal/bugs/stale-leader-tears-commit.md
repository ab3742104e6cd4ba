# A deposed leader showed half of a committed transaction

**Group.** A stale or partial view was trusted.

## Found by

A model tester, on 0.3.0.

## How it showed

While some other bucket was excused from clean-up, a leader that had been paused for longer than the retention time read a committed
secondary as it was before. A recovery from that replica would have made the tear lasting, and not listed it.

## Cause

A primary that has no record of an old transaction answers "rolled back" to a node that says it holds a lock, since a commit with a lock
left is remembered. A deposed leader holds locks that are long gone. It dropped the lock at once, answered under its lease, and left the
rollback in its log, where `Bucket.salvage` believes it.

## Fix

`Resolver` acts on "rolled back" only after a confirmation round that began after the answer. Making the reader wait for the entry instead
would have left the false rollback in the log. `Bucket.salvage` is unchanged, since logs that are on disks must replay as they did.

## Test

`DeposedLeaderFaultsTest`. Without the fix the read gave no value, and the recovery listed nothing. The plant is
`deposed-leader-believes-rollback`.

## Cost

One more round among the replicas for each rollback that a leader has to ask about. Not measured. No change of format.
