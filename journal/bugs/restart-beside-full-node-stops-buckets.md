# A restart beside a full node stops their buckets (open)

**Found by** a model tester, on real processes, in 0.5.0.

**How it shows.** A full node has missed more than it has room for. Another restarts, and their buckets wait until that disk gets room, or `node trust` names the restarted node.

**Cause.** The restarted node's marker needs all three. The full one can't take it, and is never benched since it beats.

**Still open.** No fix was built. To bench every full follower would stop reads and deletions whenever a second node dies, where they go on today.
So only one that can't catch up should be benched, and its leaders learn that only by trying. They would have to add up what it has missed in all its groups, and compare that with its room.

**Test.** `known-issues/disks/restart-beside-full-node-stops-buckets.sh` is expected to fail.
