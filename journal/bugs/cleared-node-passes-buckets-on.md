# A node that has just been cleared passes its new buckets on

**Group.** A stale or partial view was trusted.

**Found by** ten overloaded machines that refused 2,200 third forwards in three minutes, in bursts, with no fault given.

**The wrong guess** was elections, as in [the earlier case](hand-over-after-hand-back.md). The logs of the two largest bursts showed planned hand-overs instead: two for each bucket, under 0.1 s apart.

**Cause.** Only so many nodes may be set aside, so one change of the table cleared one and marked another. The marked node handed buckets to the cleared one, as ordered. That one had yet to get the table.
It took itself for slow, and the buckets for none of its own, and so gave them to the third replica. Requests then followed both hand-overs.

**Fix.** A hand-over first logs the table's version in the bucket's configuration. A slow leader whose table is older than that now waits for the newer one, as a sound leader always did.

**Test.** `LateTableTest.itKeepsABucketThatComesBeforeTheNewsThatItIsSlowNoMore`. Its first version had no second slow node, and no bucket came: a sound leader waits until its successor says that it is at ease.
