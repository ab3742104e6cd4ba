# A node that is cut off hides an observer from a backup

**Group.** A stale or partial view was trusted.

**Found by** a model tester, on 0.3.0.

**How it showed.** With one node cut off from its peers, a backup lacked an observer that had been defined since, and its backlog. It checked as whole.

**Cause.** The backup took its observers from the table of whichever node answered first.

**Fix.** It asks a bucket's leader for the observers as of its snapshot. Only with `--skip-unavailable`, and no answer from that bucket, does it take the newest table of all nodes.

**Test.** `ObserverBackupTest.aBackupOfAnEarlierSnapshotHasTheObserverThatWasDroppedSince` shows that the table is not the source. No test in the repository cuts a node off for this. The tester's script now passes.

**Cost.** One more request for each backup.
