# With small pages of the table, moves never ended

**Group.** Work starved, or waited in a circle.

**Found by** a model tester's random runs (seed 1000000500288 at afdbb2ea). An idle cluster of over 400 buckets was still moving them after 300 s. Nothing was lost.

**Cause.** A node got one page of the table's changes with each report. The run had drawn a tiny `batch-bytes`, so the changes took some 25 pages, or 5 s. That was as long as its `move-patience-millis`. Moves were given up just as their nodes heard of them, and the new orders kept the changes long.
By default a page has room for 131,072 buckets, and a move may take 30 s.

**Fix.** A node that has got a page asks for the next at its next tick. In the test, the table then arrives within 1.5 s, where it took 3.4 s. The seed passes.

**Test.** `ManySmallBucketsTest.aNodeAsksForOnePageOfTheTableAfterAnother`.
