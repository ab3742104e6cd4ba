# A start with a slow clock hides old copies (open)

**Found by** a model tester who read [the counter](../old-copies.md). Two old copies first started with clocks five minutes behind, ended, and were started again. The third node caught neither, and a commit was lost.

**Cause,** by reading. The first start is overtaken, hears nobody, and still syncs a few batches. The next one so finds more than the witness has heard of, and passes for the true disk.

**No fix has been tried yet.** By reasoning, the simple one would accuse a true disk that a twin has overtaken.

**Test.** `known-issues/disks/slow-clock-hides-old-copies.sh`, which is expected to fail.
