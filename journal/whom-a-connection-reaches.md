# Whom a connection has reached

A name can lead to the wrong node for as long as anybody caches it, and [a connection that was made then was kept](bugs/traded-addresses-stop-cluster.md).
TLS does not help, since all nodes share one certificate. No option that lost was built.

| option | verdict |
|---|---|
| Look names up now and then, and close what has moved | It can't tell a stale answer from a right one, and needs name servers while all is well. |
| Check the sender of each frame against the table | The Java client does that, for nothing. But a node that is called often answers on a connection of its own, and the agent and Python have no such table. |
| A new answer to the greeting | Nodes of 0.6.0 give none. |
| Ask with `Inspect`, which names the node's address and cluster | Chosen for nodes, the agent and Python. Every release answers it, also before it is in a cluster. |

**Frames don't wait for the answer.** That would add a round trip to each failover, and a slow loop would count as absent. So the greeting also says whom it wants. Another node then drops what the connection carries.
Nor does it take that for its way back to the caller, which would close the right connection at each try, and look like a crash.

**Not every address is one node's.** `--join` and a client's seeds may be one name for all. Clients check only addresses that the cluster lists. A node's sockets have no table, so they let just the messages of joining pass, and close as for any other.
That also takes the name's addresses in turn. The agent serves no such name: its workers go directly, until they have the nodes' own.

**A node in no cluster** with the right name may be the wanted one with an empty disk. Nodes keep that connection, and ask again each second, since it may yet enter another cluster.
The Java client looks the name up again, as it now does for any name that is silent: a process with fewer loops answers nothing for a loop that it lacks.

**The JVM caches names** for 30 s. Nodes now do so for 5 s. A client leaves its program's setting alone, and goes through other nodes meanwhile.

**Run.** The tester's trade of addresses, which stopped 0.6.0 for good, was healthy 5 s after the names were right. With one of the two on 0.6.0 and a worker behind a link agent, that took 13 s.

**What is left.** A node of 0.6.0 still keeps a wrong connection that it has opened itself. If it prefers that one, as the lower address does, the cluster serves but was still not healthy after 70 s, until that node was upgraded. One that is called wrongly closes its right connection from that caller, until the name has followed.
The simulator has no sockets or names, so these tests use real ones.

## Checked by another model

Four real nodes with TLS and two loops each advertised the ports of a forwarder. `--join` and the clients had only one more port, which led to three of them in turn, and workers used a link agent. Founding, three kills and restarts, and a fourth node's joining all worked.
So did a rolling upgrade from 0.6.0 with aliases in `--join`. It found that [reports to an alias were dropped](bugs/reports-to-an-alias-are-dropped.md).

The changed older tests are as strict as before. Not tried: IPv6, and names that move.
