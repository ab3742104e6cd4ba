# A promotion before the recovery left parts of transactions

**Group.** A rule missed a path or another feature.

**Found by** a model, by reading. The simulator showed it.

**How it showed.** A standby's bucket had lost its majority, and its survivor lacked the last snapshot. After `promote` and then `recover`, one key of a transaction was new and one old.

**Cause.** The promotion opened the sound buckets at once. They served the last snapshot, and so could not [go back](recovered-standby-has-parts-of-transactions.md) to the survivor's.

**Fix.** No bucket opens until every one's leader has reported since the order. Clean-up stands meanwhile. `promote` says after its timeout what it waits for, and the promotion goes on by itself.
A refusal was weighed. The control group would know of a loss only after some seconds, and would have to tell emptied nodes from sound ones.

**Test.** `EarlyPromotionTest.soHasOneBeforeIt`, with the plants `promotion-opens-beside-lost-bucket` and `waiting-promotion-cleans-up`.

**Cost.** While one bucket has no leader, a promotion serves no key at all. Every promotion takes one more report, which is 0.2 s, or 5 s and more beside nodes of 0.5.0.
