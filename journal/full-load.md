# Towards the full load

`bin/lab full-load` is the whole scenario as one command. Each run's question was written here before it started.

## How the machines keep in step

Every machine runs the same command, and finds its part from its place in the list of hosts. The start time and the results are rows in the cluster under test. We chose that over a
remote shell, which not every test bed has, and over fixed start times, which waste minutes of every machine since the loading takes an unknown time. The price: a cluster that
stops for good also stops the reporting, and only the logs remain.

## One machine of 32 cores

*Does a commit cost the servers under 700 µs at the user's rate for each loop?* If not, many machines would only show the same at a higher price.

Eight processes, 2,000 clients, two link agents, 11,250 a second, one run each, at a615d682, which has no gap between writes. The closed loop had 4,000 at once.

| | closed loop, a second | at 11,250 a second |
|---|--:|---|
| 6 loops each, no links | 10,946 | Fell behind at the wake: 5,000 to 6,000 a second, with drops and failures |
| 6 loops each | 12,617 | Barely kept up for 20 s, with p99 over 300 ms. Drops after the faults. |
| 1 loop each | 28,197 | Nothing failed; p99 55 ms before the faults. A commit cost the nodes 774 µs, the agents 416 and the workers 714. |

No. With six loops the machine was full at a rate that eight loops carry easily.

In both overloaded runs, and in a small one on a crowded machine, buckets then stopped for good. The oracle's leader had been restarted 8 to 13 s before another machine was lost, and
by the error in the small run had not yet proven its disk. That is two faults at once, which these short timetables make and the ten-minute one does not.

## 24 machines

*Do 2,000 clients through links commit 120,000 a second on 24 machines of 4 cores, where they did 26,000 without?* One machine can't say: its packets are cheap, so the gap between writes
never acts there, and it has a third of the cores. The same machines then say what several loops in a process cost once writes are spaced, which decides the shape of the larger runs.
