# Python opened no connection after the main thread had returned

**Group.** A library or the system did something unexpected.

**Found by** a model tester, on 0.3.0.

**How it showed.** With host names, every call of a worker thread timed out once its node was killed.

**Cause.** asyncio looks names up in a thread pool that closes when the main thread returns.

**Fix.** `Names` looks each name up on a daemon thread of its own. Python 3.12.0 to 3.12.2 [refuse that thread](python-3122-no-failover-after-main.md).

**Test.** `python/tests/test_hangs.py`, `test_a_worker_finds_a_host_name_after_the_main_thread_has_returned` failed without the fix. The script now
exits 0.

**Cost.** A short-lived thread for each connection.
