# Accepting a snapshot clears the last sound copy of a key

**Group.** Damage cost more than it had to.

**Found by** a model tester, who read the [first fix](snapshot-replaces-last-sound-copy.md), and then tried it on three real nodes.

**How it showed.** One node was stopped until it needed a snapshot. One bit of the same cold value was flipped on each of the others. A second after the first came back, no replica had a sound copy.

**Cause.** A snapshot waited only for holes that were known. Damage to cold rows is not, and the snapshot's own reading is what finds it. By then the receiver has accepted the offer,
and cleared its rows. It then says that it has none, and the key is given up. The scripted tests all scrubbed first, and so never met that order.

**Fix.** `RowCheck`: the sender reads the bucket through before it makes an offer to a voter. A learner or an emptied voter has nothing to lose, so moves, repairs and refills don't wait for that.
My first version made refills wait too, and `CleanUpFaultsTest.markersTravelWithTheirBucket`, which empties one node after another, then left a bucket without a leader.

**Test.** `MendFaultsTest.norDoesItIfNobodyHasMetTheDamageYet`, which failed before. On real nodes with one bucket, the key was lost before the fix. With it, the third node kept it, and `node rescue` printed it.

**Cost.** One more reading of a bucket for a voter that needs a snapshot, before its copy begins. A node reads one bucket at a time for this. It was not timed.

**Not covered.** A reading counts for 60 election periods, so that refused offers don't repeat it. A bit that flips within those is found too late.

**Still open: across a split.** A replica that has missed a split has the rows of both halves, and the parent's snapshot clears them all. The parent's leader asks only about its own half, and may not hold the other.
`norIfTheKeyHasGoneToAnotherBucketMeanwhile` is expected to fail. My first real run met this case by chance, since its small file split twice, and it still lost the key after the fix.
To check all that the parent has split off would read a whole node for bucket 0, since a new leader does not know how far behind the voter is. The receiver would have to keep the other half until that bucket's own offer, but it keeps no rows that no replica claims.
