# A bench began to end beside a hung disk, and its buckets stopped

**Group.** Two cases were taken for one.

**Found by** a model tester, on real processes, in 0.7.0. Another model wrote the fix.

**How it showed.** A was benched, B's disk hung, and A returned a second later. Five of 16 buckets waited for B's disk, with two sound replicas and the control group up.

**Cause.** Nobody can be released from a bench that is ending, so the leader first calls the roll of its pair. That was a confirmation round, which a node with a hung disk answers for 3 s.

**Fix.** The roll call is an empty entry, whose commit takes a sync by the whole pair, the leader included. Repairs and moves use the same one. Followers of 0.7.0 know such entries.
The window is now one round trip. Releasing the leader that appended the step would halve it, and was clean in the model, but is one more case for little gain.

**Tests.** `ReleaseFaultsTest.theFirstReturnsJustAfterTheSecondsDiskHangs` and `aSecondDiskHangsJustBeforeTheRepairEnds`.

**Cost.** One more entry, and a sync in place of a round, each time that a bench ends.
