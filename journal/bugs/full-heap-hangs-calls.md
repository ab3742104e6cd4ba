# A second of a full heap hung a client's calls for good

**Group.** A deadline was missing or wrong.

**Found by** a model tester, on 0.4.0.

**How it showed.** Another request of the application filled the heap, got its `OutOfMemoryError` and let go. From then on, calls stayed in `transact` far past their timeout.

**Cause.** Only the engine kept deadlines, and callers waited without one. An `Error` could end the network thread, leave a step marked as queued that never was,
or be caught by a stage of a future that nobody looks at. The last can strand a commit whose locks are still renewed. An error after the primary's commit also reached the caller as a plain failure.

**Fix.** After an `Error` the thread and its engines are [given up and replaced](../lost-engines.md). Their calls end as unavailable, and commits that had begun as unknown, with a handle.
Observers' workers enlist again. In Python, a `MemoryError` no longer ends the task that keeps deadlines, and one during a commit leads to the question for its outcome.

**Test.** `LostEngineTest` throws errors into the engine. Its last case fills a real heap under writers, a scan and a worker, and checks each read against what the commits reported. With 0.4.0's client that program hung in both runs under G1, which the test uses, and not in one under the serial collector.
In `python/tests/test_hangs.py`, the two tests about memory failed without the fix.

**Cost.** None for a commit: see the entry. Open snapshots on that thread are lost, also those of other stores.

**Not covered.** Java never initializes a class again whose initializer has met a full heap, so a shortage at the very first use of one lasts until a restart.
[Surveys and folds](full-heap-hangs-folds.md) were mended later. A Python store whose event loop itself raises is closed.
