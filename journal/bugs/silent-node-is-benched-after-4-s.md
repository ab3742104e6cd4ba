# A silent node was benched after 4 s

**Group.** Two cases were taken for one.

**Found by** a model tester, on real processes, in 0.5.0.

**How it showed.** A node was cut off for 10 s, and another died just before it was back. All buckets waited for the dead one.

**Cause.** A connection or a call that timed out counted as the end of a process.

**Fix.** Only a goodbye or a call that is turned away shortens the 15 s. That is a refusal, or a hang-up within a second, as a proxy gives. Routing still reacts to any lost connection.

**Test.** `LostPeerTest` checks a refusal and a timeout. It tests a new signal, so it could not run before the fix. The simulator has no timeouts of connections. The tester's script passes.

**Cost.** A killed process whose address vanishes with it, as in a container, is benched after 15 s and not 3.
