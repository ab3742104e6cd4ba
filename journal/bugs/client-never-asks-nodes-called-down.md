# A Java client did not find the nodes that its table called down

**Group.** No way round a silent node or a cut link.

**Found by** a model tester's random runs (seed 1000000500122 at afdbb2ea). A client had its table from the side that a recovery then gave up. That table called the survivors down. The client asked only dead nodes for 60 s.

**Cause.** A client pinged the nodes that it suspected, but never one that its table called down. With no usable node, a call goes on to the next address every 2.5 s, and each new call begins at the same one. So with many nodes, no call got far enough before its timeout.
It needs no recovery: 6 of 10 clients of nine nodes did not find the only one within reach in 9 s.

**Fix.** A client with no usable node also pings those that are called down. Then all 10 find it. The Python client was only read: each failure moves that address to the end of its list, for all calls.

**Test.** `StrandedClientTest.clientsFindTheOnlyNodeLeftThoughTheirTableCallsItDown`.

**Seed 1000000500278 looked the same, but was the simulator's fault.** The only node left had joined the other side of the cut, so no table that the client got could name it.
`Client.isStranded` took every node that had started for one that the client could know. It now counts those in the table of a node that has answered the client.
