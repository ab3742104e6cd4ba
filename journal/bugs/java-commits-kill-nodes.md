# Six Java commits of small keys ended nodes

**Group.** Memory or size had no bound.

**Found by** a model tester, on 0.3.0.

**How it showed.** Six workers that each committed 100,000 values of 20 bytes ran two or three nodes of 512 MiB out of heap.

**Cause.** That of [many small locks](many-small-locks.md).

**Fix.** The same.

**Test.** The same.

**Cost.** The same.
