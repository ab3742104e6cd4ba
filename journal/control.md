# Control: edit a table, and let each group carry out its own entry

## The problem

The control group has to split, move and repair up to 800,000 buckets on 3,000 nodes, lose its leader at any moment,
and stay off the data path. A controller that drives each move step by step (add a learner, wait, promote, ...) has
an operation in its memory for every move, and must either replicate those or rediscover them after a failover.

## The decision

The controller only edits the placement table. An entry says where a group is (`replicas`), where it should be
(`target`) and whether it should split. The group's leader does the steps and reports what is so. A move is two table
entries, whatever happens in between, and a new controller starts from the table alone. Sizes, liveness and clean-up
progress are learnt again from reports; losing them costs time only.

Reports never change the table directly. They leave the newest fact of each group in a map, which the next pass reads
when no change is in flight. So there is one writer, which always sees the applied table plus its own draft.

The controller keeps its own clock, which advances by at most one report period between two calls. Otherwise a leader
that was paused for four seconds would wake, find every node silent, mark all of them down and open the two-forward
fence.

## The model

`simulator/control` runs the real controller against nodes reduced to a view number and groups reduced to a
configuration, with lost, late and repeated reports, failovers with a change in flight, deaf nodes, full disks and
nodes that take no snapshots. Every change is checked against the truth (`TableRules`). It found, in the first run:

| fault | cause | fix |
|---|---|---|
| The image stopped at 225 of 2,047 buckets | Closing a gap advanced the image only over the bucket just added | Advance over the whole prefix |
| Bucket 253 existed for ever beyond an image of 253 | The size estimate dipped after a later split was ordered, and nobody wanted the earlier one any more | The wanted size is never below the highest bucket ordered |
| A drain never ended | A node that took no snapshots was always the emptiest, so it was chosen again after every time-out | A node on which a move got stuck is left out for twice the patience |
| The same drain still never ended | The control group's own move had no time-out | It has one |

The whole-system simulator then found two that the model could not, since it has no requests and one table. A new
preferred leader was written straight into `replicas`, so requests went there before it led and came back: a third
forward. A handover is now a `target` like any move. And a delta left out members that looked unchanged, though they had
differed in a version that the sender skipped and the receiver held.

The worst fault was found on real processes. `node remove` checked that each of the node's groups had a majority of live
nodes. But live is not a quorum: with one node dead and another back from an empty disk, the removal was accepted, the
only good copy was refused when it returned, and eight buckets were lost. Asking for a recent report from each group's
leader would still leave a window until repair ends. Now a removal only marks the node as leaving, and it becomes final
when no configuration names the node.

Also on real processes, a repair took 67 s with a grace period of 30. The likely cause, and a real gap: when the grace ended, the control group replaced its
own dead member, which handed it to a new leader, whose grace period began again. That a node is lost is now in the table.

One case was designed for rather than found. A child is born on its parent's voters, and the parent's report is the
quickest way to learn of it. But if repair moves the parent between the split and that report, the report names the
wrong voters, and the table would tell a real voter of the child to delete its replica. So when the parent has a
target, a learner or a newer configuration, the split is recorded only with the child's own report.

## The table in memory

Every node and client holds the whole table. As messages, that is an object and two lists for each bucket. `Placements`
packs the entries into pages of arrays, and keeps messages only for buckets that are moving or splitting. Each page
knows its newest version, so a delta reads 6,250 numbers for 800,000 buckets and then only the changed pages; the last
few deltas are cached, since all nodes ask for the same one. The file is capped at 1,000,000 buckets so that the whole
table always fits one frame. Paging was not built: the cap is above the design target.

A new leader takes the table in 32,768 buckets a tick, so that it does not stall its node's loop past an election
time-out. The figures are in [docs/scale.md](release-0.1/scale.md).

## Early splits

By load factor alone, a file with 256 MiB buckets stays on three nodes, under one leader, for its first 200 MiB, and
is uneven for its first several GiB. So a file splits early, up to a power of two with at least six leaders a node.
Splitting an empty file that far was rejected, because `--buckets 1` would then not mean what it says. Early splits
need 1 MiB of data a bucket, and `init` without a count starts at the spread size.

In the model, one bucket becomes 2,000 in 9.5 s on 600 nodes. A level takes about two report periods for the order and
its report, and two more for the fence.
