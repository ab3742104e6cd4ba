# A promotion stands still if a standby's disks differ in free room (open)

**Found by** a model tester of [the room that a standby keeps](promotion-stands-still.md), in two runs of two on real nodes.

**How it showed.** Two nodes had 10 MiB beyond their reserve, and the third had plenty. The source deleted 300 MB and died. 45 s after the promotion, scans still timed out. With three tight disks it ended.

**Cause,** by reading. `Copier` asks only its leader's disk for room, but every replica owes it.

**Fix.** None was tried.

**Test.** `known-issues/disks/promotion-outgrows-followers.sh` is expected to fail.
