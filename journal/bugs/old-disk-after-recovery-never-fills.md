# A disk from before a recovery is put back, and its node stays unhealthy (open)

**Found by** rerunning a model tester's script of an earlier bug. Two nodes start without their disks, the cluster is recovered, and later one of them gets its old disk back.
All reads were right. But 45 s later `status` still said that the node was being filled, and needed no action.

It showed in four of four runs at e45e4fa1, and in three of three at 818d2019. The script is right on 0.5.0.

**Cause.** Not traced. The likeliest is that [a former disk is now caught as an old copy](../old-copies.md), and keeps the old history's data while it counts as emptied.

**No fix has been tried yet.**

**Test.** `known-issues/operator/old-disk-after-recovery-never-fills.sh`, which is expected to fail.
