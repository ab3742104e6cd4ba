# Beside a stuck disk, `status` did not name the restart rule

**Group.** A report or advice was wrong.

**Found by** a model tester, in a recorded load on real processes, at ff2e1b40, and then twice by a script. Nothing was lost.

**How it showed.** One node restarted while another's disk hung. Their buckets rightly waited, but `status` said only "electing a leader", and `node trust --all` trusted nobody. It was the same beside a node that lagged, and beside a cut link.

**Cause.** `Outages` took three voters that answer for a coming election, and never examined a group that had a leader.

**Fix.** A voter with a stuck disk counts as missing. Any group that can't commit 10 s after a voter's restart names `node trust`. A disk that has hung for 3 s is [benched](../laggards.md), so most such restarts no longer wait.

**Test.** `WaitAdviceTest` follows the advice in each wait. The plants `status-overlooks-hung-disk` and `status-overlooks-laggard` undo the fix.
