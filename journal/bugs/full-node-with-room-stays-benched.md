# A full node that had room to catch up was benched

**Group.** Disk space was not counted or not freed.

**Found by** a model tester, on real processes. It came with [the bench for full disks](restart-beside-full-node-stops-buckets.md), and was never released.

**How it showed.** A node with 240 MiB free was benched for 75 MB of missed writes. Beside a second full disk, one that returned stayed benched for 12 MB. Another node's death then stopped reads.

**Cause.** The backlog was counted twice, for the log and the rows, though the log is trimmed meanwhile. And a bench waited for the node's word on its room, which is asked for only while a quorum has room.
By reading, a leader with holes never asks either, and a node of 0.5.0 never answers.

**Fix.** The backlog counts once. A node that is not asked, or can't answer, is not kept benched for its disk.

**Test.** Three cases of `FullBenchTest` failed without the fix: eight missed rows, the second full disk, and the older node. The leader with holes has no test.

**Cost.** Beside two full disks, a restart stops buckets again if one of them can't catch up, as in 0.5.0. So it may if a backlog seems to fit and does not.
