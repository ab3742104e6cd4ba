# Python calls outlasted their timeout

**Group.** A deadline was missing or wrong.

**Found by** a model tester, on 0.3.0.

**How it showed.** With `timeout=2` and no majority, the last of 5,000 concurrent reads took 20 s.

**Cause.** The timeout began after the wait for one of 512 places. Likewise it began anew behind a snapshot's other first reads, for each window of
`get_all`, for a commit after its start, and for each step of `outcome`.

**Fix.** Each call takes one deadline when it begins, and passes it down. A listing has one for each page.

**Test.** `python/tests/test_hangs.py`, `test_calls_that_wait_for_their_turn_end_by_the_same_deadline` failed without the fix. In the script, the
longest of 5,000 calls takes 2 s. The other siblings have no test of their own.

**Cost.** A `get_all`, or a burst of calls, that needs longer than the timeout now fails. It used to succeed late.
