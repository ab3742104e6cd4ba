# A Java client does not find the nodes that its table calls down

**Open. Found by** a model tester's random runs (seed 1000000500122 at afdbb2ea). A client had its table from the side that a recovery then gave up. That table called the survivors down. The client asked only dead nodes for 60 s.

**Cause.** A client pings the nodes that it suspects, but never one that its table calls down. With no usable node, a call goes on to the next address every 2.5 s, and each new call begins at the same one. So with many nodes, no call gets far enough before its timeout.
It needs no recovery: in the test, 6 of 10 clients of nine nodes did not find the only one within reach in 9 s.

**Fix.** With [the patch](client-never-asks-nodes-called-down.patch), a client with no usable node also pings those that are called down. Then all 10 find it, and the seed passes: its trace is the same up to the first such ping. Nothing else was run, and it came too late for the release. The Python client was not tried.

**Test.** `StrandedClientTest.clientsFindTheOnlyNodeLeftThoughTheirTableCallsItDown` is expected to fail.

**Seed 1000000500278 looks the same, but is the simulator's fault,** and fails with the patch too. The only node left had joined the other side of the cut, so no table that the client got could name it. `Client.isStranded` takes every node that had started for one that the client could know, so the run did not replace its client. That is not fixed.
