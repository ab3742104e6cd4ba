# A refill beside `damaged/` can fill the disk for good

**Group.** Disk space was not counted or not freed.

**Found by** a rerun of the model tester's script for [the damaged data that keeps the room](damaged-blocks-refill.md), on c4bffe64.

**How it showed.** On a busy machine, with a disk of 1.8 times its data, the refill reached the disk's last byte within 5 s, and stopped. The other two nodes served.
Mostly `damaged/` had gone, and `current/` took 480 MiB for 170 MiB of replicas. It showed in 9 of 12 runs, and in none of 9 on 5723ccc1. No commit in between was found to have brought it.

**Cause.** Whenever the disk was not full, eight snapshots began, whatever their size. At the floor all were refused at once, and their rows kept their room until the safe point passed.
A checkpoint then freed the log, so eight more began. The floor also came late: it counted a part once, although it is written to the log and to the rows, and only from when the disk was next seen to be full.
In the run that was traced, the cleaner was moving values as the last byte went.

**Fix.** A snapshot begins beside others only if all of them fit twice above the reserve. The floor is worked out anew for each part, with what is yet to be written.
At the floor a part goes unanswered, so the snapshot goes on if room comes while the sender repeats it, which is for five election periods.

**Test.** `RefillRoomTest`. Without the fix, no snapshot of eight was installed, one took more than was free, and one began again after 2 s without room.
The script for real processes passed 6 of 6 runs, with at least 26 MiB free throughout. Beside them it failed without the fix. [Another program can still take the last byte](last-byte-keeps-damaged.md).

**Cost.** A node with little room takes one copy at a time, so there a slow copy holds up the others.
