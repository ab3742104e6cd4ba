# Leading from prompt processes

It supersedes what [Load or sickness](load-or-sickness.md) says of starved loops and late processes.

## The problem

With 600 servers one is always slow, and a transaction waits for the slowest of its leaders. A node that was paused for 40 ms in every 100 raised the simulator's p99 from 6 to 45 ms, and was never set aside.
Its ticks were late for a quarter of the time, where half was asked for, and its peers found it 9 ms late, where the limit is 18. A node whose frames were 40 ms late still led after 3 s, and p99 stayed at 345 ms for the next 5.

## Options

| option | verdict |
|---|---|
| A lower `slow-millis` | Not tried again: [sound nodes are 10 to 20 ms late for seconds](slow-nodes.md#what-went-wrong-in-order), and a few probes say little. |
| A lower limit on late ticks | Not built. The long turns of a busy loop make ticks late too. |
| Each leader hands over by itself | Not built. It can't know whether the others are better off, and it would act outside the [fence](two-forward-fence.md). |
| **Count the time in which a tick was due and the thread had no processor** | Built. It is a count of all such time and no sample, so one report is enough to go by. |

## What was built

`Stalls` judged single loops by their own word, and `LateProcesses` judged processes of several loops by their peers' word, in windows of 400 ms. Now `LateProcesses` judges every process by both, from its loops' latest reports, and `Stalls` is gone.
Leaders leave by the table as before, so no request needs a third forward.

| what keeps it calm | against |
|---|---|
| Three times the median process, and no verdict while over two in five stand still | Machines that are all crowded. The plant `crowded-machines-are-set-aside` takes both away. |
| Worse than the median process's worst moment, which halves in 10 s | [Pauses that all machines have now and then](bugs/sound-processes-set-aside.md) |
| Three reports | One long pause, or two |
| One place in six, kept for 5 s at least | Lateness that wanders, and a cascade in which the takers are late in turn |
| A process that leads nothing still reports its pauses | Handing its leaders back while it is no better |
| A saturated loop that has its processor is left to [relief](headroom.md) | Calling load a sickness |

A cluster of under six processes has no such place, since the others would lead a quarter more or worse. A process needs none if load can't be the cause: it stands still for half of the time, as before, or
[for 15% of about ten seconds](bugs/pausing-process-finds-no-place.md) while it has no more to do than the others, and they are at most half busy.

## What it gains by itself

Simulated, with seven nodes and 200 transactions a second that read one key and write three. One seed. The calm p99 is 5.6 to 5.9 ms.

| one node | | neither | [both followers](both-followers.md) | this | both and this |
|---|---|--:|--:|--:|--:|
| is paused for 40 ms in 100 | leads nothing after | over 3 s | over 3 s | 0.55 s | 0.55 s |
| | p99 from 3 to 8 s, ms | 45 | 45 | 5.9 | 5.7 |
| has syncs of 50 ms | leads nothing after | 1.7 s | 1.7 s | 0.7 s | 0.7 s |
| | p99 of the first 3 s, ms | 43 | 6.4 | 39 | 6.6 |
| sends 40 ms late | leads nothing after | over 3 s | over 3 s | 1.0 s | 1.0 s |
| | p99 from 3 to 8 s, ms | 345 | 343 | 5.9 | 5.7 |

We had expected a pause to be hidden only by both changes together, as in a bare program. But a node that is set aside was never made the heir, so this change is enough for that.

## On real processes

`bin/lab one-bad-node --pages 20000` ran seven nodes at 600 or 1,000 direct commits a second. The machine had 32 cores and a load average of 45 to 115, so no run met all its targets, and only the first row says much about latency.
Each row is one run. The later p99 leaves out the fault's first 2 s.

| fault | `status` shows no leaders after | calm p99, ms | later p99 | longest |
|---|--:|--:|--:|--:|
| Pauses | 1.0 s | 15 | 23 | 86 |
| Pauses, with far more load on the machine | 1.0 s | 140 | 85 | 270 |
| The same at the same moment, with `slow-millis=0` | never | 128 | 132 | 235 |
| Syncs of 50 ms | 1.0 s | The run was cut short | | |
| A leader is killed | | 416 | 55 | 205 |
| The oracle's leader is killed | | 43 | 258 | 406 |

No transaction failed in the runs that ended, and no request needed a third forward during the pauses. In the first run p99 was back after 3 s, where 2 are the target. The experiment has yet to run on unshared cores.

In about five minutes of such load, one node was set aside that had no fault. It was 44 ms late, at a load average of about 100.

## The limits

A process is *set aside* within about a second if it stands still for 15% of the time or answers over `slow-millis` late, and is three times as bad as the usual storage process, and worse than that one's recent worst.
That applies to one process in six. Beyond those, and in a smaller cluster, it must stand still for half of the time, or for 15% of some ten seconds while the others have room.
