# Buckets that need a very slow disk for a quorum

After restarts, a bucket needs all its replicas. Seeds found two ways in which one with syncs of 0.4 s or more kept it without a leader for 300 s.

**Seed 43664, fixed.** The node's memory for locks was crowded, so it put off a bucket's entries until its next review had chosen that bucket. The leader needs two answers before it sends again, and by then the choice was forgotten.
It is now made at once if no other bucket has the turn, and remembered for as long as those answers take.

**Seeds 48265 and 61049, eased.** A snapshot of 1 KB has four parts, and each waited for the disk: 28 s in all, one bucket at a time. A slow disk now acknowledges a small snapshot's parts at once, but for the last.
61049 then passed, and 48265 still had three buckets to go. 6258, 96626, 128783 and 136117 end with the same message, and were not traced.

Neither change has a test but those seeds.
