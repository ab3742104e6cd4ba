# A start with a slow clock hid old copies

**Group.** A clock was trusted.

**Found by** a model tester who read [the counter](../old-copies.md). Two old copies first started with clocks five minutes behind, ended, and were started again. The third node caught neither, and a commit was lost.

**Cause.** A folder that doesn't know the start which a witness has heard must decide which of the two is the copy. It went by the length of its log: if that was longer than the other start had found, the other was the copy.
But a start with a low number sorts before the one that was heard, and syncs a few batches though it is refused.

**Fix.** Only the batches of a start that was proven in some group count for that comparison. The history marks each start as unproven, and logs it once that changes.
An unproven start has served nothing that the restart rule would not guard anyway, and a wrong accusation only makes buckets wait.

| also weighed | why not |
|---|---|
| Discount every start that was overtaken | It accuses a true disk that a twin has overtaken. It also misses a copy that ends before it meets the witness, which the test's second case showed to lose the commit too. |
| Discount a start that has heard nobody | Two old copies hear each other. |

**Test.** `OldCopiesTest.norDoesAStartWithAClockThatIsBehind`. Both cases failed without the fix.

**Cost.** One more record in the log for each start.

**What is left.** A copy that is a quorum by itself is proven alone. That is [the case which no rule can tell](../old-copies.md#what-no-rule-can-do).
