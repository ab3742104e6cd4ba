# A large commit from Python got a reset instead of a refusal

**Group.** Two cases were taken for one.

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** Of 40 Python workers with commits of 20 MB to nodes of 512 MiB, 20 got a reset connection or an unknown outcome in one run, and 2 in another.

**Cause.** Such a commit is one frame. A node closed a connection whose unfinished frame had no room, and the client can't tell that from a crash.

**Fix.** The node lets go of the frame, reads past its rest, and keeps only its requests' ids. If the checksum is right, it refuses each as overloaded, and the connection goes on.
Having these commits [wait for room](large-commits-collapse.md) had only made it rarer: room lasts 3 s, so on a busy machine several frames still meet.

**Test.** `NetworkTest.aFrameThatFindsNoRoomIsRefusedWithAnAnswer`, which failed without the fix, and `SkippedFrameTest`.

**Cost.** The link carries the rest of a refused frame. A frame of over 4,096 requests that finds no room still ends its connection, as does a peer's or a link agent's.
