# A Python program hung as the interpreter ended

**Group.** A library or the system did something unexpected.

**Found by** a model tester, on 0.3.0.

**How it showed.** A generator with `with store.snapshot()` that was left unread closed its snapshot at exit, and the program stayed for ever.

**Cause.** Closing waited for the store's daemon thread, which no longer runs by then.

**Fix.** Closing a snapshot only posts. `LoopThread` never waits while the interpreter ends.

**Test.** `python/tests/test_hangs.py`, `test_a_program_exits_though_a_generator_closes_something_at_its_end`. Both cases timed out without the fix.
The script now exits 0.

**Cost.** None.
