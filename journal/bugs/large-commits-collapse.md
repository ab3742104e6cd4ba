# Many large writers commit almost nothing (open)

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** Sixty writers of 4 MB on keys of their own committed 2, 0 and 2 transactions on a busy machine. Six committed 60 of 60. Of 40 Python workers with commits of 20 MB, 20 got a reset connection in one run, and 2 in another.

**Cause.** By reading: when the memory for locks is full and the oldest stands still for half a second, all others get a conflict and begin again. A node also has room for only one large unfinished frame, and closes the other senders.

**Fix.** None has been tried, for lack of time.

**Test.** `known-issues/limits/large-commits-collapse.sh`, expected to fail.

**Cost.** None.
