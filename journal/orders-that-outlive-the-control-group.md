# Orders that outlive the control group

A model made this change. The runs are the simulator's unless they say otherwise.

## The problem

A lost control group is rebuilt from the newest table that any node has. A node fetches the table with its next report, up to 200 ms after a change, and logs it without waiting.
An order was acknowledged as soon as the group had committed it. So a test that destroyed the three control nodes at the acknowledgement, and cut the others' power, lost all seven kinds of order that it tried:
an observer, a hold, a setting, a revocation, a feed, a rule and a drain.
On six real processes of 0.6.0, a hold was gone when the control nodes were killed as it was acknowledged. It now stays. That was one run of each.

## The design

Each report says which table is on the node's disk. The leader holds an order's answer until all live nodes have reported the table that has it (`OrderAnswers`, `ViewBarrier.stored`).
The order is in force meanwhile, as before. Only the answer waits, for two reports, and up to 3 s just after a node has died. On those processes, nine holds in a row took 418 to 555 ms each.
Progress reports of jobs and feeds' acknowledgements don't wait: to forget those only repeats work.

A sweep also begins only then. Otherwise it could delete keys while only the control group and one bucket's leader knew of it, and [no recovery could doubt them](what-a-lost-bucket-gets-back.md#keys-in-doubt).

| option | why it lost |
|---|---|
| Use the deletions' old test, of the tables in memory | A power loss that destroys some disks restarts the other nodes too. With syncs of 700 ms, that loses the order. |
| Wait for every member | One dead node would stop all orders, even the one to remove it. By reasoning. |
| Wait for every live node, without end | So would a node that reports but gets no table. Fewer than half may now be 2 s behind the rest. A full or stuck disk counts by its memory. |
| Demand nodes with most of the replicas, as a deletion does | A backup with `--skip-unavailable` needs a hold just when most are down. By reasoning. |
| Push the table, and have nodes answer at once | It would save about 0.3 s for each order, for a second way to spread tables that goes past the relays. Not built. |
| Let the command poll the nodes, as `revoke` does | Each client would need it, and 0.6.0's would gain nothing. |

## What went wrong on the way

- A request is sent back after about a second, and its next try would wait for a newer table. With reports 2 s apart and a table that keeps changing, that need never end. So the first try's version is remembered.
- The first version looked at the reports only between two changes of the table. With syncs of 1 s a change takes 5 s, a drained leader handed over before it had answered, and `SlowClusterFaultsTest.aNodeIsDrained` timed out. It now looks every tick.
- A sweep of 5,000 keys was over before its order was acknowledged. That showed that it had to wait too.

## What is left

An order is lost with the disks of all nodes that were up when it was given, as a commit is with its majority. In a cluster of three, that is one node down at the order, and then the other two lost.
[Nothing can name such an order](beyond-any-fix.md#orders-that-only-the-lost-disks-knew).

## Checked by another model

It fixed [a clogged link that held up all orders](bugs/one-clogged-link-holds-up-orders.md) and [answers that went by a later table](bugs/held-answer-follows-later-table.md). [A slow cluster's sweep](bugs/slow-sweep-meets-first-handovers.md) stays slower.

On five real processes, before those fixes, no definition or drop failed in a rolling upgrade from 0.6.0, with either release's Java client. A paused node and a killed control leader each cost one call just over 2 s, and a node that was paused again and again 6.6 s.
The simulator had slow disks and links, with relays too. Neither a full disk nor over nine nodes was tried.

The argument for the limit holds: a survivor that was down has the same disk either way, and the report did say since when orders are in doubt. The limit's words had left out that a full or stuck disk counts by its memory.

An order still takes two reports. An early report would save one, but nodes count reports to tell time, and it would double them whenever the table is busy. That was not built.
