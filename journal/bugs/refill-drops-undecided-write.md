# A refill threw away a write that the recovery had kept aside

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on real processes of 0.7.0.

**How it showed.** A key was `undecided` after the recovery. After the refill it was `torn`, and `doubts apply` refused it.

**Cause.** A key has one mark, and that of the later rule replaced the other.

**Fix.** A review proposes no mark for a key that has a write kept aside. The leader decides that, so replicas of 0.7.0 stay alike. An import's page now ends a mark as a commit does, which has no test of its own.

**Test.** `DoubtsBesideOtherWorkFaultsTest.aRefillKeepsTheUndecidedWriteOfAKeyThatItFindsTorn` failed without it.

**Cost.** None.
