# A client without TLS is told so only after its timeout

**Group.** Two cases were taken for one.

**Found by** a model in [a newcomer's trial](../manual.md#a-newcomers-trial-of-070).

**How it shows.** Without `--tls`, `status` takes 30 s to say that the other side uses TLS.

**Cause.** The client takes that answer for a failed connection like any other, and tries until its timeout.

**Why it is open.** The answer is about one address at one moment, and nothing vouches for it. While nodes are restarted with other options, or trade addresses with another cluster's, the next try may succeed, and programs wait that out today. A quick refusal would have to be for commands alone, and only when every address says so. That was not built.

**Test.** `TlsCommandsTest.aClientWithoutTlsIsToldSoBeforeItsTimeout` is expected to fail.
