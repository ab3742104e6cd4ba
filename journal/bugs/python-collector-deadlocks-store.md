# Python's collector deadlocked a store

**Group.** Work starved, or waited in a circle.

**Found by** a model tester, on 0.3.0.

**How it showed.** The collector closed a generator's snapshot on the store's own thread. Every later call hung.

**Cause.** `Snapshot.close` waited for the thread that it ran on.

**Fix.** Closing only posts on that thread. Any other call from there raises `RuntimeError`.

**Test.** `python/tests/test_hangs.py`, `test_the_collector_may_close_things_on_the_stores_own_thread` hung without the fix. The script now exits 0.

**Cost.** None.
