# What 50,000 seeds found after many changes at once

[Moves that settle](moves-that-settle.md) cures the two failures that are left open here, and brings back seeds with large files.

## The problem

Leases, resting groups, observers, recovery and log tails on disk were written side by side, and each passed a few thousand seeds.
Together they failed 22 of 50,000. None gave a client a wrong value. All but one were runs that did not come to rest in 60 s.

| seeds | looked like | was | fix |
|---|---|---|---|
| 14 | A move that never ends, or an endless scan | The test. Observers store several times the workload's data, which the bucket size did not allow for. Files had 100 to 856 buckets, and the throttled balancer was still at work. | The scenario counts that data. |
| 5 | Observers that never go idle, or a bucket with no leader | Offers of children's snapshots, always refused, took every slot from their parent's. | Groups take turns. |
| 1 | The same | After a large part, a sender waited for its rate limit for longer than the receiver waits for a silent sender. | Empty parts bridge the wait. |
| 1 | An oracle that never grows back | A table in pages did not start afresh after the control group was rebuilt. | It does. |
| 2 | A notification handled twice; observers never defined | The observers' checker assumed too much, and the simulated operator knew only destroyed nodes. | Both were corrected. |

The counts by cause are approximate: we replayed about two thirds of the seeds, and sorted the rest by their messages.

We first meant to cure the large files in the product, by pushing table changes to a move's nodes and reporting its end at once. A move of a tiny bucket
takes about 0.7 s, nearly all of it waits for the next report. By our estimate that would halve it, which is not enough for 856 buckets, and it was not built. The price of correcting
the scenario is that no seed now checks that the balancer settles on such a file. Only `ControllerTest` and `bin/simulate large` have files that large.

## A deadlock through the table

The next 100,000 seeds found this. A node is cut off while its bucket splits and then moves off it. The child's other two nodes restart, so the child
needs all three. The first node refuses the child's snapshot, because its stale parent still claims that range. It would drop the parent if the table said that it
had left. But the table can't take the parent's new voters before the split, nor the split before the child has reported, and only a leader that had committed would report.

| option | why not, or why |
|---|---|
| Drop a stale ancestor when a descendant's snapshot is offered | It deletes a replica on a doubt. |
| **Let a new bucket's leader report before it has committed** | What it has applied is committed in any case. |

With the fix the seed passed, but its course had changed before the deadlock formed, so that proved nothing. Switched on only after 30 s, the fix ended the deadlock itself.

## A fix that broke something else

A dead node's last frame could arrive after its reset and clear it of suspicion, so for 50 ms after a suspicion no frame cleared it. But a node also suspects a
control leader that has left three reports unanswered. If that leader answered the fourth within 50 ms, it stayed suspect, the reports went to other nodes, and the sender was called
flapping. The suite's 300 seeds passed; about one seed in 7,700 failed. The 50 ms now apply only to the news of a death, and the next 100,000 seeds all passed.

Two failures on the way were not cured, and later builds' seeds take other courses. In one, a move of a bucket with a long history at 30 KB a second was given up
and restarted elsewhere until the run's patience ended. In the other, a drain and a hasty removal left the oracle on a node that was not up. We did not find that one's cause.
