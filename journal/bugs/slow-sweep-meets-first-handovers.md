# On very slow disks, a new cluster's sweep took over a minute

**Group.** Work starved, or waited in a circle.

**Found by** CI.

**How it shows.** With syncs of 700 ms on all nodes, a deletion of ten keys ends over a minute after its order was acknowledged: 84 s in one run.

**Cause.** There, a change of the table takes 3 to 5 s. Since a sweep [waits for the nodes' disks](../orders-that-outlive-the-control-group.md), it begins two changes later, by 8 s.
It then no longer ends before the new cluster hands all its buckets to the leaders that the table names. Each serves nothing for about 15 s, and the sweep loses more than that. With the waits switched off, it took 41 s.

**Tried.** The sweep now gets its timestamp during the wait. That saved 2 s, and stays. Nodes could begin by a word in the leader's answers to their reports, which would save a change of the table. That was not built.

**Where the time goes.** In one trace, a step's primary commit was proposed at 74.8 s, and the hand-over began at 77.3. The old leader committed it by 80, but its paused service gave no answer. The step ended at 99, once the successor served, which then went over the bucket again.

**Fix.** A paused leader keeps its last service until the next tenure or term. Once all that this has proposed is applied, it answers any copy of a commit whose outcome it still has in memory.
Of 16 seeds, the sweep took over a minute in 3 before, and in 1 after.

**The hand-overs were needless.** The node that the table names campaigns first. But no vote counts until the control group has vetted the nodes, which took 20 s here, and by then all three replicas were due. If the vetting came at once, the rivals had timed no sync yet, and took the slow vote for none.
So a rival mostly won, and handed the bucket over a minute later. In a new group, the others now wait eight election periods from their vetting, unless they hear of a vote. If the named node dies just then, the first election comes 6 s later.

| 16 seeds | hand-overs | the sweep, in seconds |
|---|---|---|
| before | 2 to 4 in each | 32 to 43, and once over 60 |
| with the wait counted from the start | 0 to 4 | 33 to 37, and once over 60 |
| counted from the vetting | none | 34 to 37 |

A hand-over on such disks still takes 15 s.

**Tests.** `ShortWayFaultsTest.aDecisionInFlightIsToldBeforeItsBucketIsHandedOver`, with a planted bug. `SlowClusterFaultsTest.aSweepEnds` has its old form again, and now demands that nothing is handed over.
