# Shared reads of a hot key counted for no client

**Group.** A rule missed a path or another feature.

**Found by** reading, and shown in the simulator.

**How it showed.** A client that read only a hot key was missing from `top --clients`, and those reads did not count against its share.

**Cause.** Only leaders charged requests, and a relay's shared question has no client's name.

**Fix.** The relay charges each read, as a leader would.

**Cost.** Batch clients now yield on a relay too. Not timed.

**Test.** `HotReadsTest.aRelayedReadCountsForItsClientsName`.
