# A Python commit that spanned a promotion, a restore or a refill ended as unknown, for good

**Found by** a model tester, on real processes, every time.

**How it showed.** After 24 s it raised `UnknownOutcomeError`, and `outcome` could only say "too old". Nothing had been written.

**Cause.** A coordinator can't know whether another has a copy of the commit, so it leaves the verdict to the primary. That gives none for a start below its bucket's horizon.

**Fix.** The coordinator adds that its own copy was refused as too old before it sent a decision. If no other copy may have arrived, Python raises `TooOldError`, and `transact` runs the function again.

**Tests.** `test_restores.py`.

**Cost.** None.

**Still open.** A commit that was sent twice ends as unknown. Python sends a second copy after 1.5 s, so that is usual for one that waits for a refill. The tester's refill script still shows it. By the code, a commit that Java has handed to a coordinator ends so too. The expected failure is `test_a_commit_that_was_sent_twice_fails_as_too_old`.

The primary can't simply say "not committed" below its horizon: an undone restore clears the rows, and with them the record of an earlier commit, such as a deletion. The bucket would have to remember from when on its records are whole, apart from the horizon. That was not tried.

**A sibling.** Another model tester saw 200 to 300 Python commits hang for 25 s after a recovery of the oracle, and end as unknown. They had waited for their start, and got one that was already too old. With this fix, none of 1,275 was late in one run of its script.
