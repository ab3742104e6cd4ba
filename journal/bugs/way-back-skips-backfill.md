# A second promotion skipped a part of a backfill

**Group.** Two cases were taken for one.

**Found by** a model tester. Two backfills were unfinished at a promotion, and still were when that cluster's own standby was promoted. The slower one said that it was done, with a run for 10,461 of 12,000 keys.

**Cause.** A standby finds a backfill's position in an earlier table by its timestamp. A promotion gives all that it resumes the same one, so each got the first one's position.

**Fix.** It goes by the task too. If that is the same as well, it takes the lower position, which can only repeat work.

**Test.** `OwedBackfillsTest.twoThatShareATimestampKeepTheirOwnPositions` failed without the fix.

**Cost.** None.
