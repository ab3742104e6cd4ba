# With a `noexec` temporary folder, systemd never saw the link agent start

**Group.** A library or the system did something unexpected.

**Found by** a model tester. The agent listened, but sent no `READY=1`, so systemd would kill it every 90 s.

**Cause.** The message went through Netty's native transport, whose library is unpacked into the temporary folder. A node moves that to its data folder, and an agent has none.

**Fix.** `ServiceManager` calls the C library, and needs no file. The agent already falls back on the JDK's sockets for its traffic.
To give it a folder through its unit would have helped only that unit, and `/run` is often `noexec` too.

**Test.** `StartTest.soDoesALinkAgent` failed without the fix.

**Cost.** None.
