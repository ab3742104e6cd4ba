# A dropped feed's follower skipped a replay

**Group.** Two cases were taken for one.

**Found by** a model tester. A feed was created again at an earlier cursor, to replay 100 changes. An old follower acknowledged it, and the new reader got none.

**Cause.** `next()` passed on where the follower had first begun, which was before that cursor, so the guard took it for a reader of the new feed.

**Fix, test and cost.** Those of [the first copy](old-follower-skips-first-copy.md).
