# A combiner's number and a `Counter` wrap round

**Group.** Input was misread or not checked.

**Found by** a model's reading of 0.3.0.

**How it showed.** By reading, and then in a test: `Long.MAX_VALUE` plus 2 read as a large negative number.

**Cause.** Both added longs unchecked.

**Fix.** A combiner stores the exact decimal, and a `Counter`'s fold leaves a delta that would overflow. `get` throws `ArithmeticException` while the
sum is beyond a long. To throw in the fold lost: it would have stopped every other key of that queue.

**Test.** `WholeOrNothingTest.aCombinersNumberNeverWrapsRound` and `aCounterNeverWrapsRound`. Without the fix `get` gave a number.

**Cost.** Sums go through `BigInteger`. Not timed.
