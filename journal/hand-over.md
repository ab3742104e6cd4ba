# Stopping, dying and coming back

## The problem

SIGTERM was a crash, and a crash cost the election time although the kernel had told every peer at once.

## What was built

- **Leaving** is one more way of being unfit to lead. Each group goes to its heir, 64 in a tick. The first version of that
  path chose the next node in the table's order; heirs are used because they are counted, and so share the load out evenly.
- **A reset connection** makes the heir start a pre-vote, which is harmless if it is wrong. The other follower may hear of the
  reset a moment later, so it keeps the last pre-vote that it ignored and answers it then.
- **A client** took a reset for trouble only if it was waiting for an answer. In the simulator, where a stopped machine may
  fall silent, each idle client then paid 325 ms to find out. Now any reset sends it elsewhere.
- **A new process** takes busy buckets back over 14 s, slowly at first, and is passed over as an heir while it holds them off.

In the simulator, where processors take no time, restarting every node in turn holds no transaction for 50 ms.

## On real processes

One machine of 32 cores: five nodes on 12 of them, 2,000 clients, 9,850 crawls a second, which was 70% of the peak. Three
runs of `bin/lab failover` and `bin/lab restarts`. A time limit cut most of them off in their last seconds, before their
audit, so these figures are from their running output. The one audit that ran found nothing wrong.

| | longest transaction, ms |
|---|---|
| The oracle's node, which also leads buckets, is killed | 199, 219, 177 |
| That node returns | 680, 913, 1,008 |
| It is paused | 2,572, 3,490, 2,490 |
| Every node is restarted in turn, with no pause between them and a sixth dead | 1,663, 757, 1,097 |

Five separate machines of 4 cores and a sixth dead, 2,000 clients, 2,000 crawls a second, a quiet p99 near 90 ms. Two runs
with no failure and no wrong answer:

| | longest transaction, ms |
|---|---|
| A kill | 358, 261 |
| A pause | 1,417, 1,220 |
| Restarts, 30 s apart | 1,089, 921 |

So a kill is as good as we hoped, and a restart is not: we wanted 250 ms. It has two peaks. One is the second of the
hand-over, with a p99 of 200 to 700 ms. The other is when the node listens again. We have not profiled either. The suspects
are code that is compiled again at its first rare path, and 2,000 clients connecting to a cold process. On separate machines
the first hand-over of a run was the worst, which fits the former.

A pause on one machine costs far more than the 0.7 s of its election. Probably the arrivals of that time drain at only the
spare 30% of the capacity. A shorter `election-millis` would test that, and was not tried.
