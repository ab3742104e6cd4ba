# A node that was full of locks put off the bucket that they waited for

**Group.** Work starved, or waited in a circle.

## Found by

A model tester, by reading. No release had it. It was shown in the simulator, and not on real processes.

## How it showed

A node came back to two buckets. In one it got 66 MB of locks, whose primary was in the other. There it had missed another transaction of that size.
Then a second replica of that bucket died. Two of its three nodes were up, and it never committed again.

## Cause

`LockIntake` [puts off](catching-up-ends-node.md) old entries and snapshots until current locks have ended. Those could end only through the bucket that was put off.

## Fix

A leader marks its appends and offers as `missed` once it has had no quorum without that replica for an election timeout. The node takes those beyond its limit,
for one bucket's entries and one snapshot at a time.

Letting any bucket go on after a wait lost, by reasoning: locks that wait for a lost bucket would then fill the heap for the sake of a group that needs no help.

## Test

`LockIntakeTest`, for entries and for a snapshot. Without the fix, both timed out.

## Cost

Two hints, which 0.3.0 neither sends nor reads, so the wait remains under a leader of that release. A node that is needed may hold more locks than its limit,
by those of the buckets that need it. Whether the smallest heap always has room for that was not tried.
