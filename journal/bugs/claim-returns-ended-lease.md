# A claim that had waited returned a lease that was over

**Group.** Late, repeated or concurrent work.

- **Found** by a tester, which is a model. A claim waited 16 s for a stalled writer's lock, and returned a lease of 15 s. The next claim got the same item at once.
- **Cause.** The lease's end is part of a key, so it is fixed before the reads and the commit, and both can wait.
- **Fix.** In both languages, a claim or extension that took over a tenth of its lease, and over 250 ms, is renewed before it returns. A claim drops what another has taken meanwhile, and fills up. After three renewals it returns what it has, since none helps if every commit is slow.
- **Test.** Python's `test_leases.py`, which failed without the fix, and `LeasesTest` for Java's rule.
- **Tried.** Reading the time after the reads was not built: it leaves out a wait in the commit.
- **Cost.** Up to three more transactions for a slow call.
