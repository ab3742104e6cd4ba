# The former disks of refilled nodes lost commits

**Found by** a model that tested [the catching of old copies](../old-copies.md) before its release. 0.5.0 has it too.

**How it showed.** Two nodes got empty disks in turn, and were filled. Later both started on their former disks, and served an overwritten value, though the third had heard them since.

**Cause.** A witness compared only within one folder, so that a true disk could return after an empty one. The former folder held all that was heard of it.

**Fix.** A start that found its folder empty says in its frames when it has been proven in all its groups. Witnesses then treat the node's other folders as declared lost.

**Rejected.** If any proven start said so, former disks that had proven each other would accuse the true ones. If an unfilled one did, it would accuse a disk with the only copy of a commit.

**Tests.** In `OldCopiesTest`: `formerDisksAreCaughtOnceTheirReplacementsWereFilled` and `trueDisksReturnAfterEmptyOnesThatWereNotFilled`.

**What stays.** The witness must have heard the former folder, and the new one's first start after it was filled.

**Cost.** A former disk that returns counts as emptied, and no longer as restarted.
