# Failover, and a node's return

## The problem

At 70% of the peak, `bench failover` met its targets on an idle machine, and had transactions of 22 s on a busy one. The
fault itself cost about a second either way. The long waits came when the node returned.

We polled every node's `/metrics` once a second, with five nodes on six cores at 20,700 crawls a second. That showed
transactions of 2.0, 2.6, 1.6 and 2.7 s for the four faults, and these causes.

| seen | cause | change |
|---|---|---|
| Each survivor had 22 to 65 MB queued for the returned node, its loop stalled for over 100 ms, and the cluster's rate fell by more than half | Every group opened its own window of 8 MiB at the same instant. | The groups that lag on one node share one window. |
| No timestamps for a second, although the returned node led nothing | The oracle was handed to it, since its small log was current. The word to take over waited behind those 40 MB. By then the leader had resumed, so the late candidate deposed it, lost, and everybody waited out an election time. | A node that is catching up in any group, or was paused just now, is handed nothing. A leader deposed by a candidate that is behind campaigns again after a heartbeat or two. |
| The returned node led three buckets while it installed six snapshots, with its loop 95% busy | Each group judged only its own replica. | The same. |
| 12,400 forwards and 6,000 conflict checks on disk in the second after a pause ended | The requests that had piled up in its sockets, long since sent elsewhere | They are sent back, not forwarded. |
| With those fixed: the loop 99% busy for two seconds after seven hand-overs at once | The code that leads had not been compiled. | A process takes its first three groups a second apart, and groups in use go one for each heartbeat. |
| One transaction of 2.1 s in a run whose p99 was fine | A leader asked the dead node about a lock. Sharing no bucket with it, it waited 1.35 s. Found by adding up the timeouts, then reproduced in the simulator. | A node's own questions give up after 350 ms of silence. |

A transaction touches about seven buckets, so it waits for the slowest of several elections. With random timeouts that was
nearly the upper end, 1.05 s. Each group now has an heir, which campaigns after exactly the election time; the others wait
a quarter to a half longer. If the heir's log is shorter, the one that refuses it campaigns at once. A new leader also
sent nothing until its first heartbeat if it held over 8 MiB of log, as it does when a node has been down.

## Why seconds became 22

None of those lasts more than two seconds. The amplifier is the hottest score, which 0.12% of crawls write: 25 a second at
that rate. It commits once a round, and a round takes about as long as a whole transaction. So when the median passes
40 ms, that row's queue grows for as long as this lasts, while the other 99.9% go through. The longest time climbs by
most of a second each second, and p99 shows nothing of it.

That remains. When other work took the CPU away in mid-run, so that the load was no longer 70% of what the machine could
do, the new code also had waits of 19 to 25 s. On six cores at 23,100 a second, with the first four changes, it had 4.0 and
7.8 s: the returned node's compiler and catching up take two cores, and all six were then busy.

## Wrong guesses, and what was not built

- **That snapshots were the cause.** The worst stalls of the first run came after pauses, with no snapshot at all.
- **That a deposed leader can campaign at the next tick.** Seed 664 had two replicas depose each other 1,800 times, because
  each winner's first entry left only with its first heartbeat. That showed the missing first append. The wait is now random.
- **Slowing the catch-up when the survivors are slow.** It would help only where nodes share cores, and it lengthens the time
  with two replicas, and turns log tails into snapshots.
- **Handing back only when the successor's loop is idle enough.** A cluster that is always busy would stay uneven.
- **A shorter election time.** It would shorten the stall in proportion, and make a pause of 400 ms an election.

## Afterwards

On a busy machine, at 70% of a peak of 21,220, the four faults' longest transactions took 2.4, 1.7, 1.1 and 2.4 s. Before, at 70%
of 23,004, they had taken 2.6, 5.3, 9.6 and 22 s, and the killed nodes were healthy after 22 s and not 7. These are single runs under
different neighbours, so the tests, each of which failed before, are the better evidence. p99 still did not come back within 50 ms
during the two pauses, in which a second benchmark shared the disk.

## At full size

All of that was on 200,000 pages and at a low peak. On 1,000,000 pages and an idle machine, at 70% of 42,718 a second, seven of the eight
figures missed: the longest transactions took 6.5, 2.6, 20 and 14 s, and killed nodes were healthy after 62 and 71 s.

| seen | cause | change |
|---|---|---|
| The survivors led 11, 6, 8 and 7 buckets, and the backlog of the first second took six more to clear. | The heir went by the bucket number's last bit. But children stay with their parents, so one leader's buckets share their low bits. | First the number's count of ones: 10, 8, 7 and 7. Then the leader names each group's heir in its appends, counting as it goes. That also passes over a follower that is behind. |
| On a node's return the rate fell to 15,000 a second for seconds. | It was sent ten seconds of writes as fast as it could take them, through the same cores and disk. | `CatchUp` |
| A killed node needed 8 snapshots or more, and p99 was 200 to 600 ms while they ran. | It was away for about 22 s with its restart, which is over 256 MiB of log. | The tail may take 1 GiB. |

**Slowing the catch-up** is what the list above rejects, and its costs are real: a paused node is now healthy after 11 s and not 4. But a
killed one is after 20 s and not 62, since it needs no snapshot. The pace ends as soon as a bucket has no healthy majority without that replica.

With the count of ones, the pace and the tail, one run of two faults gave longest transactions of 3.5 and 1.7 s, and p99 back after 5 and 3 s.
In the first of them the host took two of the VM's cores. [The current figures](../docs/performance.md#when-a-node-fails) have the named heirs too.

Two tests had leaned on the old heirs. One needed a certain follower to win, and now arranges that. The other counted bytes on their way to a
returned node, and counted them twice when a heartbeat had them sent again. [The third check](earlier-checks.md#the-third-check) looked at both.

## With a resident heap

After [the changes for the tail](tail.md#three-more-causes), one run each:

| code | a second | figures missed, of eight | longest of the four faults, s | killed nodes healthy after, s | stolen by the host, s |
|---|--:|--:|---|---|--:|
| `285a2e7`, on another day | 29,400 | 5 | 2.01, 2.2, 2.1, 2.1 | 18, 19 | |
| `2655665` | 29,400 | 1 | 3.0, 1.6, 1.3, 1.6 | 27, 54 | 7 |
| `308c7c8` | 23,800 | 4 | 3.4, 2.06, 1.4, 1.6 | 29, 61 | 25, with the overload run |
| `f3e9778`, before those changes, 15 minutes later | 23,800 | 4 | 2.3, 1.6, 2.5, 1.3 | 25, 37 | 190 |

So these runs show no gain, and can't rule out that a killed node now takes longer to be healthy. It needed no snapshot; the time is the paced catch-up after a restart of 7 to 11 s.

The first fault is the worst in both new runs. The second after it commits fewer than the offered rate, where later faults commit 1.6 times that at once. That fits
[code that is compiled again](tail.md#three-more-causes) at its first rare path, but no log of the compiler was read for it. The longest time then climbs by half a second each second until the backlog is gone: the hottest row again.
A store admits 4,096 transactions at once, so in a backlog each takes over 200 ms, and so does each turn on that row. Admitting fewer while a row has a queue would keep the turns short. It
was not built, because it would also slow a store that is far from its cluster.
