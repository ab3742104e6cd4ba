# A link was cut while the third replica restarted

**Group.** No way round a silent node or a cut link.

**Found by** a model tester, on five real nodes under random faults. Twice, five groups had no leader for the 45 s that one link stayed cut. Each time a third node had been restarted seconds before.

**How it showed.** In the simulator, a cut that comes once the third node has started stops nothing: 160 random runs and nine exact ones all served.
If it comes 2 s or more before that start, the leader has stepped down, and the group waits until the link is back. The tester's logs were not traced, so that this was their case is inferred.

**Cause.** The restarted replica counts in no majority until both others have proven it. Only it can reach both, and they won't elect it, since its log is the shortest.

A later study by a model found it to be wider: an old cut that had done no harm, and then a clean restart of the third, were enough.

**Fix.** After eight pre-votes that led nowhere, a replica sends its uncommitted entries to an unproven candidate that lacks them, which then campaigns. They go only if they end in the sender's present term, so they are an append that this term's leader could still deliver. They are not acknowledged, and the candidate still needs all three votes.

| condition | without it |
|---|---|
| It is a new kind of message | A node of 0.7.0 would take the entries as committed. It ignores the new kind, and waits as before. |
| It is sent after a sync | The first entry of a release would leak, which the model's `release-unsynced` shows to lose a commit. |
| It never goes to a benched replica | That one led and ended the bench, where the pair could have had a release. `ReleaseFaultsTest` failed. |

If the term has risen without a leader, the wait stays. The [model](../release-model/run.sh) has the step as `relays`. Adding it showed a loss in the model of 0.7.0, which the code escapes only because a leader does not meet a start until that has registered.
The model now has that rule too, and `ReleaseTest.aStartCountsOnlyForEntriesFromAfterItHasRegistered` and the planted bug `unregistered-start-is-met` guard it.

**Test.** `CutPairTest`. One case of `WaitAdviceTest` relied on this wait, and now cuts a node off from both others.

**Cost.** One message to such a candidate for each of its pre-votes, while a group has no leader.

**Not repeated.** In the same run, while three of the nodes were on 0.5.0, two moving buckets had no leader for 45 s beside a stuck disk during a drain.
80 simulated runs had five nodes at feature level 5, three writers and splits, and a disk that stuck 0 to 3 s after a drain began. In each, every group had a leader within 30 s. They ran none of 0.5.0's code.
