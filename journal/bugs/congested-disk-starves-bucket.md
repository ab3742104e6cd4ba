# Busy groups kept a bucket off a congested disk

**Group.** Work starved, or waited in a circle.

**Found by** the simulator: seed 136117 at 2264f4c9, with a tiny `backlog-bytes` and syncs of 0.6 s on one node.

**How it showed.** After a power loss, a bucket served nobody for 300 s. Its leader sent the slow node the same five entries again and again.

**Cause.** A node drops entries while its backlog is over the limit. Other groups filled the room that each sync made before these had crossed the link.

**Fix.** The group that has waited longest may go over the limit by one message. The next may once that is written.

**Test.** `StallFaultsTest.aBusyBucketDoesNotKeepAnotherOffACongestedDisk`. The seed passes on its commit with the fix switched on after 100 s.

**Cost.** The backlog may hold one more message.
