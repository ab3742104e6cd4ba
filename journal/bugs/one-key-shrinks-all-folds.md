# One bad key stalled all of a combiner's queues

**Group.** Work starved, or waited in a circle.

**Found by** a model tester, on e1b9a144.

**How it showed.** A listener broke the limit of a key for one row. The other queues then folded about 4 keys at a time: 3,128 of 200,000 additions.

**Cause.** The first fix for [large folds](fold-too-large-for-ever.md) kept one size for the worker, and each try of the bad key halved it.

**Fix.** Each second's additions to a queue have a size of their own.

**Test.** `StuckRunsTest.aKeyThatBreaksALimitShrinksNoOtherFold` failed without the fix.

**Cost.** Under a load whose folds are always too large, each second of each queue fails once or more.
