# What the experiments found

All ran on one 32-core machine that other work kept at a load average of 30 to 90. The current figures are in
docs/growth.md and docs/internals/benchmarks.md; these are the earlier runs, and what came of them. None had a wrong answer.

| experiment | seen | cause | afterwards |
|---|---|---|---|
| `split-under-locks` | Waits of 0.7 to 2.7 s, all during the moves | Not elections (as many as hand-overs and births), not the disk (668 ms on tmpfs), not the locks (1.1 s with 200), not cold JVMs (848 ms with `--drain`). With one move a node it was 406 ms, so about 70 snapshots at once. | The balancer takes two moves a node: 293 ms. A drain still takes eight, and was not measured again. |
| `growth` | Repair stood still for 25 s; 67 s in all. p99 84 ms against a quiet 30 | A failover of the control group restarted the grace period. | 39 s; p99 39 ms against 14 |
| `sizes` | Listing 1,000,000 columns took 7.9 s, 20 times as long as a tenth | A seek for each key | 2.9 s, 6 times |
| `read` at several times its peak | 51% of the closed-loop rate, at twice the CPU each | Reads outside `transact` had no admission in the client. | 118% |
| `steady`, 16 workers, an earlier storage build | Memory 132% (626 to 1,048 MiB, nearly flat from minute 12); throughput 83% | Not established. Throughput moved between 1,214 and 2,842 a second from minute to minute. | 108% and 114%, with 32 workers |
| `failover` at 3,500 and 5,700 a second | No transaction over 1.7 s; p99 back in time in 4 of 8 cases | | |
| `failover` at 16,100 a second | Up to 22 s | Six causes, and a queue on the hottest score that multiplies them. | See [failover.md](failover.md). |
| `split-under-locks`, after the changes to hand-overs | 92 ms at a load of about 30 and 287 ms at about 50; 0.7 to 9.9 s on shared cores or with others writing 500 MB a second | The neighbours: the build that had taken 92 ms took 1,065 ms then, and the last build 688 ms straight after it. | Not settled |
| `stale-clients` | 68 to 89% in the first second | In a profile of the generator, 70% of the stale crowd's extra CPU was the compiler, since that crowd went first. A third crowd now rehearses. | 102% and 55%. Not settled |
| `growth`, 5 to 10 nodes | p99 32 ms against a quiet 10 | Not one cause: about 50 elections a second among 700 buckets, new JVMs that take up to four cores, and ten logs on one disk. | Missed |

The failover experiment at first stopped its load once the cluster was healthy, which left out the handing back of
buckets. The two runs at low rates were made that way.
