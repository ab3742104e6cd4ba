# `close()` in a signal handler hung

**Group.** Work starved, or waited in a circle.

**Found by** a model tester, on 0.3.0.

**How it showed.** One stop of fifteen hung, in a worker whose handler of SIGTERM closed the store.

**Cause.** The handler could run while its own thread held the lock of the loop thread.

**Fix.** `LoopThread` takes no lock, and answers travel through `SimpleQueue`, which is reentrant. A reentrant lock was not enough by reading:
`concurrent.futures.Future` and `Thread.join` hold locks too.

**Test.** `python/tests/test_hangs.py`, `test_a_signal_handler_may_close_the_store_at_any_line_of_a_call` closes the store at each traced line in
turn. It hung without the fix. The script closed 300 of 300 stores.

**Cost.** None.
