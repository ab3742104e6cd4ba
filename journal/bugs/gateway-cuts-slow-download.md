# A gateway cut off a slow download after two minutes

**Group.** A library or the system did something unexpected.

**Found by** a model tester, on real processes of 0.7.0.

**How it showed.** A caller that read 8 MiB at a steady 20 KB a second lost its connection after 5.4 MB.

**Cause.** Netty's `IdleStateHandler` fires its first event whatever progress a write has made, and the gateway closed at any event.

**Fix.** The first event is ignored while an answer is being sent.

**Test.** `HttpServiceTest.aSlowDownloadIsNotIdle`. `aCallerThatReadsNothingIsCutOff` guards the other side.

**Cost.** A caller that stops reading keeps its answer in memory for up to twice as long.
