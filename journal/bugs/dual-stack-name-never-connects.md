# Java tried only one address family of a name

**Group.** No way round a silent node or a cut link.

**Found by** a model tester, on 0.6.0. A node listened on IPv6, and its name also had an IPv4 address. Commands, programs and other nodes never connected. Python did.

**Cause.** `HostName` dropped the other family, since it is often closed, and a turn there would fail a connection.

**Fix.** For a name with both, a probe finds an open one first: the address in turn, and one of the other family after a failure or 250 ms.

**Options that lost.** To let both families take turns fails every other connection. A node takes a refusal for a crash, and a new command would show a healthy node as silent.
To try again on the same channel is not possible, since Netty closes it, and all callers hold it from the start.

**Test.** `AddressFamiliesTest`.

**Cost.** One more TCP handshake for each connection to such a name.
