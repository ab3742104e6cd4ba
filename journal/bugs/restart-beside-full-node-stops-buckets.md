# A restart beside a full node stopped their buckets (partly open)

**Group.** A quorum was miscounted.

**Found by** a model tester, on real processes, in 0.5.0.

**How it shows.** A full node has missed more than it has room for. Another restarts, and their buckets wait until that disk gets room, or `node trust` names the restarted node.

**Cause.** The restarted node's marker needs all three. The full one can't take it, and is never benched since it beats.

**Fix.** Its leaders tell a full node how much it has missed. It adds that up, and answers for each bucket whether it has the room. A bucket that has not fitted for 15 s benches it.
A full replica that is far behind ends no bench until it says that it has room. No quorum changed: any replica may be benched at any time, as far as safety goes.

**Rejected.** To bench every full follower would stop reads and deletions whenever a second node dies, where they go on today. To judge each bucket alone misses those that fit only one at a time.
At first a bucket could fit though its parent, which still held its range there, did not. The test and the tester's script both showed that.
So only one that can't catch up should be benched, and its leaders learn that only by trying. They would have to add up what it has missed in all its groups, and compare that with its room.

**Test.** Both cases of `FullBenchTest.theOthersRestartBesideIt` failed without the fix. `oneThatHasRoomStandsInForADeadNode` guards the other side.

**Cost.** If one of the pair then dies, room on the full disk no longer helps: the bucket waits for that node, or for `node trust --lost`, as beside any bench.

**What stays.** A restart in those first 15 s, and [the death of another node](full-follower-overrun.md).
So does a restart beside [two full disks](full-node-with-room-stays-benched.md). A model tester found two more, for which no fix was tried:

- A backlog that one append holds counts as none. So 90 MB in 128 buckets benched nobody, and a restart then took the full disk's last byte.
- The oracle and the control group never bench a full node. A restart stops them if another program has taken every byte of its disk.

The README names the tests that are expected to fail.
