# What may be the last copy outlives erasure's deadline (a limit)

**Group.** Nothing that is left can know.

**Found by** a model, by reading.

**How it showed.** A replica without a leader kept a value whose deletion had been confirmed. A node that could not be refilled kept `damaged/`.

**Cause.** Neither can learn which values are deleted.

**Why there is no fix.** Take two runs. In one, a deletion is confirmed by the other two replicas, which then fall silent. In the other, the deletion is never committed, and
the two are destroyed. The third replica has the same disk in both, and hears the same: nothing. In the second run it holds the only copy of a confirmed value,
which `recover` saves. So whatever erases the value in the first run loses it in the second. An entry with the deletion in its log changes nothing, since a later leader may have replaced it.
`damaged/` is the same case, and its files have failed a check, so the node can't even sort their values.

**What is erased without a leader.** Every deletion that the replica has applied, once the safe point has passed it: the bucket is excused after a minute, and erasure needs no leader. That took no change, but had no test.
Two ways to erase more were weighed, and not built:

- The node raises its own safe point while the control group has no leader either. The others may have granted a hold that it has not heard of, and this replica may be the last that can serve it.
- It asks the primary of a deletion's lock, in another bucket. That is safe, but covers only deletions that were under way when the leader went. The node still could not vouch for the time since.

**What changed.** Health failed in both cases already, but not for this reason. A node now reports that erasure is late once `damaged/` is older than `erase-millis`, which also covers a folder that it can't delete.

**Test.** `DeletedMeansGoneTest` failed without that. `LeaderlessHealthTest` shows that the last replica of a resting bucket reports that it has no leader. `ErasureWithoutLeaderTest` shows what is erased, and that the node does not vouch for the rest.
The script for `damaged/` went: it demanded that a node delete what may be a last copy, which is now promised not to happen. `DeletedMeansGoneTest` asserts that it stays, and that health fails.

**Cost.** None.
