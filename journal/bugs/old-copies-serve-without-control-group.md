# Two old copies served while the control group was down, or had a new leader

**Group.** A stale or partial view was trusted.

**Found by** a design study, in the simulator.

**How it showed.** A replica went down. The other two disks were copied, committed for a minute, and came back as the copies, together with the third. The bucket served the old value, though the control group's leader had heard both disks since.

**Cause.** Three restarted replicas were a quorum without anybody else. And only that leader had heard the disks, so its successor passed them.

**Fix.** The control group commits [marks](../marks.md), each start compares its folder with them, and restarted voters count only after that.

**Tests.** `VettingFaultsTest`, and the aimed seeds of `OldMajority`. The planted bugs `unvetted-voters-count` and `checkpoint-forgets-marks` fail them.

**Cost.** A bucket of which two replicas restart together waits while the control group is down.
