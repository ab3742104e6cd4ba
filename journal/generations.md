# Generations of the cluster, and starts of a node

Both problems are one: two things answer to one name, and each is right by its own lights.

## Nodes that were given up come back

A rebuilt group's indexes jump ([recovery.md](recovery.md)), which settles every meeting of an old replica with a new one. It does
nothing for old replicas that meet only each other. Three of five nodes were given up, and returned while the survivors were paused.
They were a quorum of the control group, the oracle and some buckets. Twenty seconds after all five could talk again they still
gave old values and took writes: they had marked the survivors down, and never spoke to them. When both sides were recovered, the
table that had changed more often displaced the other, whose nodes exited as removed.

So the whole cluster has a generation, with a random id, its parent, and the nodes that it gave up. A counter would not do: two sides
that are both recovered would count alike.

| where a frame names it | why not, or why |
|---|---|
| In the table | It must spread while there is no control group, and a table is only looked at after the frame has been acted on. |
| A new field | Nine bytes a frame. A client of 0.2.0 would ignore it, and mix the answers of both sides in one transaction. |
| **In place of the cluster's id** | Built. No byte and no comparison is added. Every rule for a foreign cluster applies at once, in old clients too. |

Only the last was built. Its price is that a `Store` of 0.2.0 must be opened anew after a recovery. The lineage itself rides on frames
only for two seconds after a stranger was heard, and with joins.

- **What is given up is a disk, not an id.** A node stops only if it has to *adopt* a generation that lists it. An empty folder gets
  the whole lineage with its first table. The generation also names the highest id, since the old side may go on admitting nodes,
  under ids that the new side gives to others.
- **The old side must make the contact.** The survivors could call the given-up addresses, but for ever, and those get reused. To the
  old side the survivors are down, so each node draws four members every 200 ms and greets one that is. A side that misses most
  members greets every time, and one dead node of 600 is greeted about 20 times a second in all. A draining member is greeted too, since the table never
  calls it down: in seed 147883 the only survivor was one, and the old side never stopped.
- **A given-up node of 0.2.0** can't read a lineage. It is sent a frame of its own generation with feature level 3, and stops as too old.
- **A client's open work ends with the generation.** We first meant to leave this to the nodes' fence on timestamps. But the old
  oracle goes on counting, so its timestamps pass any fence, and only the client knows where it got one. It voids the starts that are
  open in one place, where requests are sent, so no step of a commit has to know. That also ends snapshots that were sound.
- **A client tells old nodes, but under TLS only with the admin certificate.** Otherwise any worker could stop any node.

## Two processes as one node

The restart rule assumed that a new start ends the old one. If the old process lives on, both get proven, and with replicas B and C,
{old, C} and {new, B} are both quorums. An unproven twin is harmless: any quorum that counts it shares a real node with any other.
So the old start must be shut out by the time that the new one is proven.

| option | why not, or why |
|---|---|
| Each peer keeps to the start that it first heard last | Two peers can hear them in opposite orders. |
| The table names the current start | No replica could be proven without the control group, not even its own. |
| Numbers, learned only from the node itself | Our first design. C acknowledges the marker to the leader, B, and need never hear the new process. |
| **Numbers that travel with markers and snapshots** | Built. Whoever has the marker refuses lower numbers, and has logged that first. Raft is unchanged. |

The others were ruled out by reading. `TwinFaultsTest` has C learn from the log, across its own restart, and from a snapshot.

A number is the clock's milliseconds, or one more than the disk's last if that is higher, and 20 random bits. With a bad clock and an
empty disk, a start can be lower than a dead one. Raising it in place would have to unprove every replica, and recall the
acknowledgements that wait for a sync. A restart does exactly that, so the process logs the higher number and exits. It first listens
for 4 s, and if peers go on hearing the other for 1.5 s, it exits for good instead. Time decides only between those two exits.

The cost is 11 bytes in a frame between nodes that carries Raft or a report, and one map lookup.

On real processes, a twin on an empty folder took over, and the older exited 9 s after the twin was launched. A twin that peers never answer, because
their connections lead to the older, does not join, and the older goes on.

## The rules in detail, at 0.5.0

| at the first contact | does |
|---|---|
| a node of an earlier generation | adopts the new one, or exits with its folder untouched if it was given up. Nodes keep greeting members that are down or draining, so that contact comes within a second or so of the network allowing it. |
| a client of an earlier generation | adopts it, and fails its open snapshots and transactions as too old. From then on it refuses nodes of earlier generations, and tells them unless TLS limits it to a client's role. |
| a node of a *rival*, which another recovery started from the same parent | is ignored, and `status` warns of it. Neither side deletes anything. |

A rebuilt group's log indexes and terms jump to the next multiple of 2^40. A replica of the old history is therefore behind every new one,
whatever it had. It wins no vote, and is replaced by a snapshot or deleted. A bucket that only the old history split off is not in the table.
It goes by the bucket that has its range there, and is deleted too.
