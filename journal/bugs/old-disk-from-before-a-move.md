# Beside a bench, an old disk from before a move stops that bucket

**Group.** A rule missed a path or another feature.

**Found by** [the check of the promises](../promises-0.5.0.md) at 2264f4c9, on three nodes of three loops. Nothing was lost, and no answer was wrong.

**How it showed.** Node 3's disk was copied, and node 2 was killed. In those seconds a bucket moved between two loops of node 3, and then it benched node 2. Node 3 restarted on the copy.
The 25 other buckets served. This one had no leader for 75 s, until node 2 was started. `status` said that node 3 had come back empty. The manual had promised that a pair serves with one old disk.

**Cause.** A group that a loop's disk has never seen gets a blank replica, which counts as emptied (`Replicas.encounter`). A pair with an emptied member needs an ordinary quorum too, and so the dead node.
The loop that had the older rows deleted them, since the table no longer named it. A move from another node has the same effect.

**Fix.** A benched pair is a quorum if all of it has answered, one of it is proven, and the emptied ones are [caught old copies](../old-copies.md). Every commit needed that one, and it has forgotten nothing. A node that was given up has not answered, or one disk would commit.
The model had no violation, in [the same searches](one-old-and-one-empty-disk-lose-commits.md), nor in three million runs beside the quorums of 0.5.0.

**Tried first:** the same for a disk that is really empty. The model allows it, but has no twin processes. By reasoning, an empty disk has forgotten that its partner was overtaken by a twin,
and would commit with the overtaken process, which still thinks itself proven. That would trade a wait for a loss, so such a pair still waits for the benched node. A twin beside an old copy in a pair is unsafe [until a witness is met](twin-serves-with-old-copy.md): the overtaken process is a second old copy, with its memory.

**Tests.** `aBenchedBucketServesWithADiskFromBeforeItMovedThere`, and the planted bugs `bench-emptied-pair`, `bench-empty-disk-in-pair` and `bench-half-a-pair`.

**Cost.** None in speed. If the other one of the pair has restarted too, the bucket still waits, and must. Since 0.7.0 it also waits for [a word on twins](twin-serves-with-old-copy.md), but not for the dead node.
