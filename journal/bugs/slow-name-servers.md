# A slow name server kept clients from nodes that were up

**Group.** A library or the system did something unexpected.

**Found by** a model tester, on 0.4.0, for Python. Java's part was found by reading.

**How it showed.** With the first of two name servers dead, each lookup took 5 s. A Python worker with a timeout of 10 s never connected.

**Cause.** Python's lookup belonged to a connection, and was dropped with it after 1.5 s of silence. The next connection began anew. In both languages every reconnection
waited for a lookup and failed with it, though the address was known. So in Java a broken link between two nodes stayed broken for as long as the name servers were.

**Fix.** A name has one lookup at a time, which outlasts connections. Once a name has been found, a connection waits 0.25 s for news and then uses the last addresses, as it does after a failure.
Java can't tell "no such name" from "no answer" except by the message, so both count alike. A stale address is safe, since frames name their node and cluster.
Python also looks up four names at once, and keeps to a node that it can reach while the next one's name is being found. Its timeout says if it was waiting for a name server.
A Java client drops a connection that has not opened in 10 s, with the frames that have gathered for it.

**Test.** `python/tests/test_names.py`, whose tests failed without the fix, and `HostNameTest`.

**Cost.** While lookups are slow, a name that has moved costs failed connections until one ends.

**Not covered.** A process that starts while no name server answers knows no address. Java's timeout then says only "no answer".
