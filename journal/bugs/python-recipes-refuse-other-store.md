# Python's recipes refused another store's transaction

**Group.** A rule missed a path or another feature.

**Found by** a model that checked the promises of 0.5.0. `DueQueue.finish` raised `RuntimeError` in a transaction of a second store, which Java's takes.

**Cause.** Each blocking store has its own event loop, and a recipe ran its reads on that of the store that had opened it.

**Fix.** They run on the transaction's. So do those of `Index`, `Counter` and `Combiner`, which had the same mistake.

**Test.** `test_a_queue_takes_another_stores_transaction`, which was an expected failure.

**Cost.** None.
