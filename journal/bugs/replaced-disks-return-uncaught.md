# The former disks of refilled nodes lost commits

**Group.** Two cases were taken for one.

**Found by** a model that tested [the catching of old copies](../old-copies.md) before its release. 0.5.0 has it too.

**How it showed.** Two nodes got empty disks in turn, and were filled. Later both started on their former disks, and served an overwritten value, though the third had heard them since.

**Cause.** A witness compared only within one folder, so that a true disk could return after an empty one. The former folder held all that was heard of it.

**Fix.** A folder that began empty says in its frames when it has been proven in all its groups. Witnesses then treat the node's earlier folders as declared lost.

**The first fix** had only that folder's first start say so, and accused only folders that had been heard. Commits were still lost if the replacements restarted while they were filled, or if they came during an upgrade.
So were they with two copies from that time, which lacked their folders' ids. Now the folder keeps when it began and when it was filled, and has no lasting id before feature level 6.

**Rejected.** If any proven start said so, former disks that had proven each other would accuse the true ones. If an unfilled one did, it would accuse a disk with the only copy of a commit.

**Tests.** In `OldCopiesTest`: `formerDisksAreCaughtOnceTheirReplacementsWereFilled`, `twoDisksAreReplacedDuringTheUpgrade` and `trueDisksReturnAfterEmptyOnesThatWereNotFilled`. Four of their cases failed with the first fix.

**Cost.** A former disk that returns counts as emptied, and no longer as restarted. Frames between nodes have 18 more bytes.

## Replacements that were filled in part

**How it showed.** In a simulation, the new disks got all buckets but one. The former disks returned, passed, and served an overwritten value of a bucket that had been filled.

**Fix.** A folder that is being filled tells each peer, once, in which groups it has been proven, and the peer logs that. The peer then drops the frames of the node's earlier folders until they have conceded those groups, which they do by counting as emptied in them.
Their other groups serve as before. A bucket that has yet to split off such a group counts as emptied too, since its child would inherit its standing.
The folder keeps its id, and remembers what it has conceded, so a restart costs nothing more. Once it is proven everywhere it counts as filled anew, and the replacement is the old one.

| option | why it lost |
|---|---|
| Accuse the whole folder at the first group | Two nodes that start without their mounts would need a recovery of the buckets that they share, which only the former disks have. |
| Give the folder a new id, as for a whole accusation | A second witness that knows more could no longer accuse it. |
| Read the proof from Raft's messages | A follower hears only its leader. |

**Tests.** `FormerDisksTest`, and `OldCopiesTest.formerDisksAreCaughtIfTheirReplacementsWereFilledInPart`, which was expected to fail. Each case failed with a part of the fix taken out.

**Cost.** While a node is filled, each peer gets and logs about two bytes for each of its groups, in at most two messages a second. If two former disks both lack a split, and their replacements served only the child, the parent waits for a recovery too.

**What stays.** A proof that no running node has heard of: [no rule can tell that](../old-copies.md#what-no-rule-can-do).
