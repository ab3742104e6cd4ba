# Python commits ended their coordinators

**Group.** Memory or size had no bound.

**Found by** a model tester, on 0.3.0.

**How it showed.** Four workers that each committed 22 MB ran nodes of 512 MiB out of heap.

**Cause.** Beside [the locks](many-small-locks.md), a node held the frame's bytes, the parsed request and the coordinator's own form of it. It counted the first alone,
apart from the locks, and parsed the next commit before it refused it.

**Fix.** A long frame is parsed straight from the socket's buffer. `FrameDecoder` first works out what a long commit will take, and the connection answers
`OVERLOADED` if `LockMemory` has not that much left. The parsed request is let go once the coordinator has it, and what that holds counts against the locks' room.

**Test.** `FullHeapTest.aLongCommitIsRefusedUnparsedBesideTheLargestTransaction`. Without the fix the commit got no such refusal.

**Cost.** A refused client sends the whole commit again, and may time out with "no room to coordinate". Each refusal costs a pass over the frame. Not measured.
