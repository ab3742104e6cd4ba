# A link was cut while the third replica restarted

**Group.** No way round a silent node or a cut link.

**Found by** a model tester, on five real nodes under random faults. Twice, five groups had no leader for the 45 s that one link stayed cut. Each time a third node had been restarted seconds before.

**How it showed.** In the simulator, a cut that comes once the third node has started stops nothing: 160 random runs and nine exact ones all served.
If it comes 2 s or more before that start, the leader has stepped down, and the group waits until the link is back. The tester's logs were not traced, so that this was their case is inferred.

**Cause.** The restarted replica counts in no majority until both others have proven it. Only it can reach both, and they won't elect it, since its log is the shortest.

**Open.** A leader would have to reach a voter through another, or a candidate fetch entries. Either is a redesign, and was not tried.

**Test.** `CutPairTest.theThirdJoinsThemAgain` is expected to fail.

**Not repeated.** In the same run, while three of the nodes were on 0.5.0, two moving buckets had no leader for 45 s beside a stuck disk during a drain.
80 simulated runs had five nodes at feature level 5, three writers and splits, and a disk that stuck 0 to 3 s after a drain began. In each, every group had a leader within 30 s. They ran none of 0.5.0's code.
