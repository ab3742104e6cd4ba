# A full follower is sent all that it missed (partly open)

**Group.** Disk space was not counted or not freed.

**Found by** a model tester, on 0.3.0.

**How it showed.** One node of three was full and 400 MiB behind when another died. It went from 240 MiB free to 1, and stuck. Reads and deletions stopped.

**Cause.** Once a bucket needed a full replica, nothing bounded its entries or snapshots by the receiver's room.

**Fix.** A full node catches up only until half of its reserve is left, and refuses a snapshot that would not fit. The buckets that it can't catch up on still stop until the dead node returns or the disk gets room: a commit needs a majority that has the whole log. [The options](../reserve.md).

**Test.** `ReserveTest.aFullFollowerIsNotSentMoreThanItHasRoomFor`, in which the node logged more than it had free without the fix. The script now ends with 120 MiB free. It still fails, for the reads and deletions, and stays as a known issue.

**Looked at again.** Clean-up no longer [waits for those buckets](discarded-replica-never-freed.md). But in the script the data exceeds the full node's disk, so it can never hold every bucket.
A deletion could then be confirmed only if it kept a log with a gap, from which an election would have to fill another replica. That was not built. To refuse puts earlier would make a full disk cost more than a dead node.

**Cost.** A backlog of between half and all of the reserve was taken before, and now is not. Frames have a new flag, from feature level 4. Older leaders ignore it.
