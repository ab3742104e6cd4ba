# Ration only for load

A model made the design and the runs. This changes the signal of [shares](shares.md), and not their control law.

## The problem

On eight virtual machines whose hosts starved them, permits held a cluster to 39,000 of 60,000 commits a second, while its storage was 40% busy. Without permits it committed 59,900.
A node took any lateness of its ticks for a queue. Fewer permits don't shorten a pause, so it cut them further, and the backlog that this made lowered its aim.

Python's transactions had the opposite fault. They waited only for their coordinator's ration, so an idle coordinator let them flood the leaders.

## Which lateness is load

| option | verdict |
|---|---|
| Only the time in which the loop's thread ran | Not built alone. The turn that catches up after a pause is real work, and by calculation a ration would settle near 25% of the node. Some kernels also count stolen time as the thread's. |
| Only while the loop is never idle | Not built. Flooded loops on shared cores were 75 to 90% busy, and 70 to 88% at the peak. The queue may also be at the sockets or the disk. |
| Probe for the rate, as BBR does | Not built. A second's rate varies by a quarter, and one that is 10% short builds a backlog without end. |
| **The queue must stand** | A wait counts up to four times the lower quartile of the last 0.4 s. A node that is on time for a quarter of its time keeps up. |
| **And a wave of the loop's own work counts** | Without it, a job with large transactions was hardly rationed: in `aRunawayProgramHurtsItselfFirst` the crawl's p99 was 459 ms, and the job's 807. |
| **And what stays when the work falls is excused** | This ends the ration of a node that is always 8 ms late. It is the least wait while the work fell by a fifth, and one prompter tick ends it. |

We first excused the quartile, and not the least wait. A trace of a real flood showed 1 to 4 ms excused in most of its first seconds, which is as much as the aim. A flood always has some ticks on time.

## Thin clients

The coordinator asks the busiest node that holds one of the first read's keys, as a Java client would, with one request between nodes for each transaction. It does so only while that node's frames say that it rations.
A transaction that reads nothing names up to 16 rows that it will write. A node of 0.6.0 refuses the question, and the transaction then goes on.

Holding such blind writers back for a random bucket's node would need no new field. But in a large cluster it would delay the wrong transactions, and not relieve that node.

## Each gain

Simulated commits a second, from `PermitsTest`, with three nodes:

| | before | after |
|---|--:|--:|
| Each node is paused for 40 ms in 100 | 805, 875 | 1,963, 2,013, with no permit |
| One node stays 8 ms late after an overload. It did 6,998 before that. | 4,030 | 6,809 |
| 420 thin clients through an idle coordinator. Twenty commit 225. | 429 to 601, then falling to 19 by the tenth second | 206 to 438, with an eighth of the locks |
| A coordinated flood | 2,384, 2,464, 2,228 | 2,156, 2,503, 1,911 |
| A direct flood | 752, 859, 892 | 772, 853, 873 |

### On real processes

Three nodes on five cores of a quiet machine, and 1,500 stores on five more. Three runs each, in turn. The peaks were 11,000 to 15,700 a second.

| | before | after |
|---|---|---|
| Half the peak is offered, and each node is paused for 30 ms in 100: % of the peak | 50, 38, 42 | 49, 50, 50 |
| Its p99, ms | 226, 4,227, 3,441 | 324, 305, 238 |
| Twice the peak: % of it in the first 4 s | 84, 84, 68 | 70, 40, 60 |
| In the last 8 s of 16 | 98, 96, 87 | 98, 87, 105 |

So a flood's first seconds had become worse. A queue had to stand for 0.3 s before the mean even began to rise. Now five late ticks in a row stand too, and the mean of all waits rises meanwhile.

Timed again, with and without that: the paused nodes' p99 fell from 1,106, 416 and 1,221 ms to 315, 246 and 217. A flood's first 4 s showed no clear gain: 61, 100 and 75% of the peak before, and 78, 78 and 73% after.

On crowded cores and with TLS, 800 Python transactions of 100 keys at once flooded three nodes: beside one of 0.6.0, without it, and while one was killed. None failed, and in the two floods that it watched `status` named the overload.
Beside the old node, one stretch of 3 s had only 10 commits a second, where the calm rate was about 100.

## Limits

- A node that is always over 45 ms late still rations for the rest, until it is set aside.
- A thin transaction that reads one row and writes others waits only for the nodes of the first.
- No regulator became needless.
