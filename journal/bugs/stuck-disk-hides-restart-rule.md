# Beside a stuck disk, `status` does not name the restart rule

**Open.** **Found by** a model tester, in a recorded load on real processes, at ff2e1b40, and then twice by a script. Nothing was lost.

**How it showed.** One node restarted while another's disk hung. Their buckets rightly waited, but `status` said only "electing a leader", and `node trust --all` trusted nobody. `node trust` with the restarted node's number ended the wait.

**Cause,** by reading. `Outages.whyNoLeader` does not count a node with a stuck disk as down.

**Fix and test.** None, for lack of time.
