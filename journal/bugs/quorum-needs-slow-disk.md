# Buckets that need a very slow disk for a quorum (partly open)

**Group.** Work starved, or waited in a circle.

**Found by** the simulator, with syncs of 0.4 to 2 s.

**How it showed.** After restarts, a bucket needs all its replicas. Some had no leader for 300 s.

| seeds | cause | fix |
|---|---|---|
| 43664 | The node's memory for locks was crowded, so it put off a bucket's entries until its next review had chosen that bucket. The leader needs two answers before it sends again, and by then the choice was forgotten. | It is made at once if no other bucket has the turn, and remembered for as long as those answers take. |
| 61049 | A snapshot of 1 KB has four parts, and each waited for the disk. | A slow disk acknowledges a small snapshot's parts at once, but for the last. |
| 26985, 27422, 48265, 96626, 128783 | The same. Each snapshot also kept its turn until its last part was synced. And a slow node asks only once a sync, so it lost its place in the queue. | If the bucket needs that node, up to 16 small snapshots that have been sent share one turn. The node keeps its place for as long as its answers take, and is served as soon as there is room. |

**Test.** `StallFaultsTest.smallBucketsShareTheSyncsOfASlowDisk`. The first fix has no test of its own.

**Cost.** A sender keeps more transfers open, which hold no rows.

**Still open.** With syncs of 1.7 s, 64 buckets now return in 390 s, where they took 1,237. Before a snapshot, a node copies the bucket's old rows aside, only a few buckets at a time, and each copy waits for the disk.
Those copies guard against a loss, so they were left alone. `StallFaultsTest.soDoOverAHundred` is expected to fail.
