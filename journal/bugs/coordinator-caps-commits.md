# A coordinator rolled back a commit after 30 s, whatever the client's timeout

**Group.** A deadline was missing or wrong.

**Found by.** A model, by reading the code.

**How it showed.** In the simulator, a commit with a timeout of 100 s whose prewrite took 40 s was rolled back. Three Python commits of 30 MB at once, which were said to fail, committed in two trials on real processes before the fix.

**Cause.** The coordinator and the Python client both capped each request at 30 s.

**Fix.** A commit may have ten minutes.

**Test.** `SlowCoordinatedCommitTest`: `ROLLED_BACK` without the fix.

**Cost.** A commit that waits for a lost bucket keeps its locks for as long as its client's timeout, also if the client has died.
