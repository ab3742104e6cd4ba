# `verify` and other administration could still hang after a full heap

**Group.** A deadline was missing or wrong.

**Found by** a model, reading [the fix for transactions](full-heap-hangs-calls.md).

**How it showed.** Only in tests that were written for it.

**Cause.** `verify` waited for its workers' futures, and a future that finds no memory for its failure never completes. And only a transaction's calls were watched,
so a question or an order that the engine had dropped was waited for until some transaction noticed.

**Fix.** `verify` waits for its threads themselves. Each single request and each order is watched as a transaction's calls are. A page of a scan gets 20 timeouts, since the engine lets one take 16 on a slow link.

**Test.** `FullHeapWaitsTest`. Both cases hung with the old ways of waiting. The first fills a real heap, but under the helper that `verify` uses, and not under `verify`.
Its first version threw an error whose `toString` fails. Java 25's futures cope with that, so it showed no hang.

**Cost.** `verify` takes a platform thread for each node, and at least 8, but no more than there are buckets.

**Not covered.** No test has the orders, or the search for a node with a table.
