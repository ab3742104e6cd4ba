# After a backup, reads of a `Counter` grew slower for 8 days

**Group.** Work starved, or waited in a circle.

## Found by

A model, on 0.3.0, and a model tester showed it again.

## How it showed

After one default backup, a read of a folded `Counter` took 76 to 90 ms after 100,000 additions and 127 to 158 ms after 200,000, against 1.4 ms with no chain.

## Cause

The chain's hold keeps every deletion among the row's keys, and each listing stepped over them all.

## Fix

A listing that passes a run of 512 or more deletions below the floor has the node remember the run, and later listings jump over it (`DeadSpans`). A write into the run splits it.

Two other ways lost. Keeping old deletions only among the notes would change the disk format, and the read of changes on which backups depend.
A watermark in the `Counter` would not help other queues, and would give wrong sums after an import into a cluster with lower timestamps.

## Test

`KeptDeletionsTest.aListingDoesNotPassTheOldDeletionsAgain`. Without the fix, the second listing passed 25,001 keys. Two more tests write into the runs, and read from before them.

## Cost

The runs are in memory: up to 8 in each of 256 rows. So a replica's first listing after a start, or on becoming the leader, passes all of the row's deletions, and twice.
Scans of many rows still pass them. A write takes one more lookup in a hash map while any run is known. Not measured.
