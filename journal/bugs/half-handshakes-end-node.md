# Connections with no certificate exhaust a TLS node's heap

**Group.** Memory or size had no bound.

**Found by** a model tester, on 0.3.0.

**How it showed.** 10,000 connections each sent 31,000 bytes of a ClientHello and stopped. A node of 1 GiB ran out of heap within 3 s.

**Cause.** `Seats` counted strangers by file descriptors. What the JDK holds of a handshake was counted nowhere. The queue of the two
handshake threads had no bound either, kept the engines of closed connections, and served in order of arrival, so a crowd could keep a peer waiting beyond its 10 s.

**Fix.** `Handshakes` charges each unfinished handshake 16 KiB and four times what it has sent, and closes the oldest beyond half of the network's memory.
Both figures are estimates from the JDK's buffers, not measurements. `HandshakeThreads` drops the steps of closed connections, and takes the newest step first.
Making newcomers wait for a place lost: callers that stall would hold every place for 10 s at a time.

**Test.** `TlsGuardsTest.unfinishedHandshakesTakeBoundedMemoryAndKeepNobodyOut`. Without the fix no connection was closed. The tester's script passes at 512 MiB and 1 GiB.
The order of the threads' queue has no test of its own.

**Cost.** When over about 1,200 clients begin a handshake at once with a node of 512 MiB, the oldest are closed and must connect again. Not timed.
