# Two slow disks among four hid a wait for an operator

**Group.** A report or advice was wrong.

**Found by** a model, in one of 700 new seeds: `bin/simulate replay 7100362`. It fails with the same message at ee9e101f. Only the newer run was traced.

**How it showed.** "No progress in 300 s: groups [0] have had no leader". Bucket 0 was on nodes 1, 2, 3 and 7. The syncs of nodes 1 and 2 took 1.7 s, where `disk-stall-millis` was 1,000, so both counted as stuck.
`status` said "a majority of the replicas down. Get the disk of node 1 and node 2 to answer", and that the refill of node 2 needed no action.

**Cause.** The wait is right, and the advice is not.

1. Node 2 came back empty at 4.1 s. The bucket had no leader to fill it: node 1's votes for terms 2 to 12 all arrived at 21.8 s.
2. Node 3 stopped at 9.9 s, and was back for good at 14.2 s.
3. From then on all four granted pre-votes: two proven, one restarted and one emptied. A quorum of four takes three proven or four intact. So the [restart rule](../../docs/promises.md#the-restart-rule) waits for `node trust 3`, on fast disks too.
4. `Outages.whyNoLeader` counts a stuck disk as down. With two of four it reports a majority down, before it looks at who restarted. The simulated operator trusts only on advice, and the disks stay slow until every group has a leader.

This is a sibling of [another bug](advice-overlooks-empty-hung-disk.md), in an earlier branch. The fix that was first proposed for that would miss it, since node 1 is stuck and not empty.

**A wrong guess.** That the slow votes kept the election from ending. No vote was asked for after 13.1 s.

**Fix.** `status` names the trust if every voter answers, there is no bench, and they could not elect even with sound disks. It doesn't cover a group with a bench, or with a node that is really down.

**Test.** `WaitAdviceTest.twoSlowDisksOfFourDoNotHideTheWaitBesideAnEmptiedOne`.

**Cost.** None.
