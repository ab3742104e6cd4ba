# The former disks of refilled nodes lost commits

**Found by** a model that tested [the catching of old copies](../old-copies.md) before its release. 0.5.0 has it too.

**How it showed.** Two nodes got empty disks in turn, and were filled. Later both started on their former disks, and served an overwritten value, though the third had heard them since.

**Cause.** A witness compared only within one folder, so that a true disk could return after an empty one. The former folder held all that was heard of it.

**Fix.** A folder that began empty says in its frames when it has been proven in all its groups. Witnesses then treat the node's earlier folders as declared lost.

**The first fix** had only that folder's first start say so, and accused only folders that had been heard. Commits were still lost if the replacements restarted while they were filled, or if they came during an upgrade.
So were they with two copies from that time, which lacked their folders' ids. Now the folder keeps when it began and when it was filled, and has no lasting id before feature level 6.

**Rejected.** If any proven start said so, former disks that had proven each other would accuse the true ones. If an unfilled one did, it would accuse a disk with the only copy of a commit.

**Tests.** In `OldCopiesTest`: `formerDisksAreCaughtOnceTheirReplacementsWereFilled`, `twoDisksAreReplacedDuringTheUpgrade` and `trueDisksReturnAfterEmptyOnesThatWereNotFilled`. Four of their cases failed with the first fix.

**What stays.** Former disks pass while their replacements are filled only in part. To accuse them then would make a recovery necessary whenever two nodes start without their mounts, since the former disks alone have the buckets that they share.
It would take an accusation for each group, which was not built. `formerDisksAreCaughtIfTheirReplacementsWereFilledInPart` is expected to fail.

**Cost.** A former disk that returns counts as emptied, and no longer as restarted. Frames between nodes have 18 more bytes.
