# `status` said "electing a leader" of a bucket that waited for an operator

**Group.** A report or advice was wrong.

## Found by

The simulator, once its operator ran `node trust` only where `status` advised it. Until then it had trusted every disk every 2 s.

## How it showed

In 6 of 1,500 seeds a node was destroyed while a group moved, and the replica that had just arrived was unproven. The group then waits under the restart rule.
`status` said "electing a leader. If this lasts, check the disks and the network", for good. It was not tried on real processes.

## Cause

With no leader to ask, `status` took the voters from the table, which learns of a move only at its end. By the table's three, two were proven and up. The group itself had four voters, or three others.

## Fix

Without a leader, the voters are those of the replica with the newest log, unless the table is newer. `node ok-to-stop` uses the same voters.

Seed 21088 then showed a sibling. The new voter needed a snapshot, which a node says only of groups that the table lists it for. So `status` took it for emptied, and advised `recover` where `node trust` would do. Such a voter of a group with no leader now counts as unproven. Our first form of that left out a split's child that the table lacks, as seed 35895 showed.

## Test

`DiagnosisTest.soIsItsWaitInTheMiddleOfAMove` and the three tests after it, which fail without the fix. In every seed, advice that leads nowhere now hangs the run.

## Cost

None.
