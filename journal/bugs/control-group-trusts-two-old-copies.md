# Two old copies of five misled the control group, and commits were lost

**Group.** A quorum was miscounted.

**Found by** a model tester, on real processes, in 0.7.0.

**How it showed.** Five nodes in three zones. One zone's two disks were imaged while the control group had no quorum, and 200 rows were rewritten afterwards. That zone returned from its images, beside two nodes that had been down.
All 200 rows read their old value, though each bucket had only one old copy. Without zones, two copies that were over 10 s old served a replaced value, where the manual promised a wait.

The fifth node, which had the true history, twice exited with "a change does not follow table version" when it was started.

**Cause.** Four restarted votes of five were a quorum, which bears one old disk. Buckets bear more because the control group checks their disks, but nobody checks its own. It came back without its grants and marks, and vouched for the copies.

The exit follows from that, by reading. A follower takes an append at or below its commit index without comparing terms, so that node applied the other history's next change to its own table. To stop was right.

**Fix.** The control group and the oracle need [three proven votes or all five](../old-minority.md), and their fifth voter shares a vote on its way in and out. A dead one that nobody can replace is left out. The exit's message names the likely cause.

On real processes, the first case now waits. Once the fifth node is started, it catches both copies and does not exit, and the `node trust --all` that `status` names brings back all 200 new values.

**Tests.** `OldMinorityTest`, and the simulator's seeds from 4500000000000. The planted bugs are `control-group-trusts-four`, which 15 of the first 16 seeds catch, and `fifth-vote-changes-at-once`.

**Cost.** With one of the five emptied, or down and not yet given up, two that restart together stop the cluster until the fifth is back, or an operator runs `node trust --all`. A change between four and five voters takes one more entry.
