# A node that had been paused said that it was ready

**Group.** A rule missed a path or another feature.

**Found by** a model tester on real processes. A node was stopped with `SIGSTOP` while the other two took 300,000 keys. From the moment it went on, `/ready` gave 200, so Kubernetes could have evicted another.

**Cause.** Only its leaders know that a node is behind. It asked them once after each start or trouble that it saw itself, and a pause leaves no such sign.

**Fix.** It also asks again after a gap of 3 s between two of its looks. In the same run it then gave 503 for its first 12 probes, which were 0.2 s apart.

**Test.** `ReadinessTest`.

**Left as it is.** A healthy node gives 503 for a second or so while buckets move or change leaders. That only delays an update, since the manifest's service also names pods that are not ready.
