# A refill beside `damaged/` can fill the disk for good (open)

**Found by** a rerun of the model tester's script for [the damaged data that keeps the room](damaged-blocks-refill.md), on c4bffe64.

**How it showed.** On a busy machine, with a disk of 1.8 times its data, the node was still not refilled when the script gave up, after 35 to 90 s. The other two nodes served. `status` named the full disk.
Mostly `damaged/` had gone, and `current/` took 480 MiB for 170 MiB of replicas. Once `damaged/` was still there.

It showed in 9 of 12 runs. On 5723ccc1 it showed in none of the 9 that got as far, so it may have come since. Four runs each of 386390cc, 1a04025e and 550698bf did not settle that: one of each was cut off, and no other failed.

**Cause.** Not traced. The refill reaches the disk's last byte within 5 s. The log, the writes and the threads for clean-up then all wait for room. The rest of `current/` is probably the rows of snapshots that were cut short.

**Fix.** None. We tried to delete `damaged/` on a thread of its own, since it now waits for one of those. It still showed in 5 of 7 runs, so that was not kept.

**Test.** `known-issues/disks/refill-fills-the-disk.sh`, which is expected to fail. It is a race, and may pass on a quiet machine.

**Cost.** None.
