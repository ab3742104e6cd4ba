# A large commit from Python can get a reset instead of a refusal (open)

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** Of 40 Python workers with commits of 20 MB to nodes of 512 MiB, 20 got a reset connection or an unknown outcome in one run, and 2 in another.

**Cause.** Such a commit is one frame. A node closes a connection whose unfinished frame has no room, and the client can't tell that from a crash.

**Fix.** These commits now [wait for room](large-commits-collapse.md), which makes it rarer and does not end it: room lasts 3 s, so on a busy machine several frames still meet.
In one run afterwards, with a load of 135 on 32 cores, 13 committed, 21 timed out clearly, 3 timed out with a reset, and 3 ended as unknown.

The node would have to read past such a frame, and pick out its requests' ids to refuse them. That was not tried.

**Test.** `NetworkTest.aFrameThatFindsNoRoomIsRefusedWithAnAnswer`, expected to fail.

**Cost.** None.
