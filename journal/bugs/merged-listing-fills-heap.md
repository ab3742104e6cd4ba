# Java's merged listings and parallel streams filled the heap

**Group.** Memory or size had no bound.

**Found by** a model tester. Streaming an `Index` of 128 rows exhausted a heap of 128 MiB, and `scan().parallel()` over 400 MB one of 96 MiB.

**Cause.** Each row read two pages of 1 MiB ahead, and was given the whole limit. The JDK's splitting counts entries and grows each batch. For `changes` it counted whole pages as entries, and a merged listing's `limit` gathered everything when parallel.

**Fix.** [Both are bounded in bytes](../read-ahead.md). Python's merged listings, which had a budget of keys only, got the same.

**Tests.** `ReadAheadTest` and `test_the_rows_of_an_index_share_a_budget_of_bytes`.
