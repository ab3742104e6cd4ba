# Of several slow functions on one key, the oldest starves (open)

**Found by** a model tester, on ab5d6cda.

**How it showed.** Three workers had functions of 3 s. The oldest ran 10 times and timed out, while the others committed.

**Cause.** By reading: a prewrite with any ticket passes during a turn. A younger one whose turn has expired commits inside the oldest's long turn,
which then ends.

**Fix.** None yet. Found too late to try refusing such a prewrite.

**Test.** `known-issues/turns/slow-functions-starve-the-oldest.sh`, which is expected to fail.

**Cost.** None.
