# A promotion stood still if a standby's disks differed in free room

**Group.** Disk space was not counted or not freed.

**Found by** a model tester of [the room that a standby keeps](promotion-stands-still.md), in two runs of two on real nodes.

**How it showed.** Two nodes had 10 MiB beyond their reserve, and the third had plenty. The source deleted 300 MB and died. 45 s after the promotion, scans still timed out. With three tight disks it ended.

**Cause.** `Copier` asked only its leader's disk for room, but every replica owes it. And leaders on several nodes could promise the same room at once.

**Fix.** A standby's nodes say in each frame how much room they have to spare. A page needs it on its leader and on a majority that is heard from. Until its promises show in those figures, a node takes only its share of that room.
A page that exceeds the share is halved until it fits. One key, or a page of notifications, may exceed it if it comes alone, since it would else never fit in a large cluster. So each node can overdraw by that much, which comes out of the reserve.
To ask all replicas would let one full disk stop the copying.

**Test.** `StandbyRoomTest`, from `aLeaderWithRoomWaitsForAMajorityWithRoom` on, with the plants `standby-asks-only-leaders-disk`, `standby-leaders-share-no-room` and `standby-page-is-not-halved`.

**Cost.** One field in a standby's frames. A node copies at most its share of the spare room in 0.4 s, and fetches the rest of a halved page again, so a standby with little room catches up more slowly.
