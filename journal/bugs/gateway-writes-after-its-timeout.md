# A gateway wrote long after its timeout

**Group.** A deadline was missing or wrong.

**Found by** a model tester, on real processes of 0.7.0.

**How it showed.** With `--timeout 2s` and the cluster paused for 25 s, 26 of a new caller's 30 `PUT`s had no answer after 10 s. 18 were written when the cluster returned, long after their callers had left.

**Cause.** The timeout was that of each call of the store, and a request makes several. A new caller's requests also queued for a lock, under which each tried to connect for a whole timeout. And nothing looked whether the caller was still there, so a paused gateway wrote whatever it found in its sockets.

**Fix.** A request has one `Deadline`, from its arrival. Every call of the store asks it what is left, through `Store.Builder.patience`, and the engine ends the call by then. None begins after the deadline, or after the connection has closed. A new caller's requests share one attempt to connect.

Two simpler forms were dropped on paper. A check between calls alone lets a commit that begins just before the deadline take a second timeout. Answering at the deadline while the work goes on would say 503 for a write that can still commit.

A commit that has been sent by the deadline can still take effect, which is the 504. Its start is from before the deadline, so it conflicts with any later write.

**Tests.** `GatewayOutageTest.aNewCallersRequestsShareOneTimeoutAndNoneIsWrittenLater` and `theCallsOfOneRequestShareItsTimeout`, and `GatewayTest.aWriteWhoseCallerLeftWhileTheGatewayWasPausedIsNotMade`. Each failed without the fix.

**Cost.** A read of very many keys must end within one timeout. A caller that closes its side without waiting for the answer may have its write dropped. Other stores pay one call of a constant function for each of their calls.
