# Dead name servers hold up a node's loop, and keep peers apart

**Group.** A library or the system did something unexpected.

**Found by** a model, while it read each lookup of a node.

**How it showed.** Three nodes had host names. Both name servers died, and 35 s later the network was down for 15 s. The nodes were not all healthy 100 s after it had come back.

**Cause.** The JVM forgets a name after 30 s, so no lost connection could be made again. Also, the loop looked up the node's own name twice after the replay, with the node's timers waiting.
And the wait for an unknown name counted 30 lookups, not 30 s, however long each took.

**Fix.** A name keeps its last address for a week while lookups fail, by the JDK's `sun.net.inetaddr.stale.ttl`. The same run was healthy after 10 s. The node's own name is looked up once, before the loop exists, against a deadline.

**Test.** `NamesTest.aNameKeepsItsAddressWhileNoServerAnswers` and `theLoopWaitsForNoLookup` timed out without the fix. The deadline has no test.

**Cost.** The JDK can't tell a dead server from a deleted name. So a name that goes and comes back with another address is noticed within 30 s, where it was 10. The node that moved calls its peers itself.

**Not covered.** A node that starts while no name server answers knows no address, and [waits](start-without-name-server-exits.md).
