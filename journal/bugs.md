
## Found by reading the node against the promises

- **A broken clock could end the cluster.** One wall-clock reading past the year 2109 on the oracle's leader committed a
  ceiling above every valid timestamp, and a smaller jump ahead made all history too old at once. Readings past 2100
  are now ignored, and retention counts time that passes.
- **That fix was too narrow.** Only the leader that saw a jump knew of it, and of one at a time, so a failover or a second
  jump still made recent history too old. So did a restore, and a jump of over six hours ended open snapshots. The skipped
  stretches are now replicated with the ceiling, and every age is counted without them. Having each new leader wait a whole
  retention time would have needed no state, but daily restarts would then stop the clean-up of a day's retention for good.
  The independent check then showed that failovers are skips too, since each starts at a ceiling up to 3 s ahead: 26 in 36 s
  made a snapshot of 47 s too old, with a retention of 60. They are now recorded as well. `LeaderFaultsTest` has all three cases.
- **A group that had moved away could be revived.** A member that missed the move could be elected by two former members
  whose disks had since been replaced, and fill them from its stale copy. A node now refuses a snapshot from a
  configuration that the table shows to be over.

## Found on real processes

None gave a wrong answer, but the first two could lose data. [The first independent check](earlier-checks.md) has the runs.

| what went wrong | cause and fix | found by |
|---|---|---|
| **A node took its own sound disk for damaged, and emptied it.** The client's retry could have done the same to the next leader. | A read below the safe point was refused only after it had been done. RocksDB enforces a raised history floor only from its next flush, so it returned an old version whose value file had been freed. The rows check the floor themselves, such reads are refused first, and a pointer to a freed file stops the node and wipes nothing. | `chaos`, after 5 minutes, and only because it led to the third row. `chaos` now fails on any disk that is set aside. |
| **`node remove` destroyed 8 buckets for good,** on the advice of `status`. | With A down and B's disk replaced, the guard counted live nodes and not a quorum, and a removed A may never start again. A node is now removed only once no configuration names it. `status` had also called this wait an election, since a blank replica reports nothing. | Reading the guard, then doing what `status` said |
| An emptied node never rejoined. | Every address in its `--join` had been replaced. The control group now invites silent members. | `chaos` |
| A long-lived client could commit but not give admin commands. | Those went only to its first addresses. They now also go to the members that it knows. | `chaos`, after 5 minutes |
| `node remove` waited out its timeout after the node was gone. | It asked the node that had answered first for the table, with the whole timeout, and that was the node that was exiting. It now turns to another after 3 s. | `chaos`, after 6 minutes |
| **Large values at once ended small nodes,** and large transactions could block each other until they timed out. | See [large-values.md](large-values.md). `LargeValuesTest`, and a limit on locks that the seeds now draw. | 48 writers of 8 MiB |
| Transactions waited for seconds when a node returned. | Six causes: see [failover.md](failover.md). `ReturnFaultsTest`, `LeaderTest`. | `bench failover` |
| `verify` stood still for a whole timeout. | A node that has lost its replica, by a move or a split, says to try again, and `verify` did, without a look at the table. It now looks after 1 s, then 4, then 16. `AdminTest` verifies through a drain, and hung before. | `chaos`, whose closing checks took two minutes in four runs |

## Found by simulation

None of these gave a wrong answer. The rate is the share of seeds that failed in the run that first showed the bug.

| what went wrong | cause and fix | found by |
|---|---|---|
| A bucket never got a leader that could commit, after a power loss in mid-install. | The new leader had applied less than the hollow replica, could commit nothing without it, and so offered a snapshot that it refused. `NEED_SNAPSHOT` carries the commit index. | Raft alone, seed 2012 |
| The same deadlock by way of a split: the leader's snapshot, from before the split, overlapped the child on the emptied node. | The first fix was too narrow. Any follower that knows a higher commit index now says so. | seed 5209, 1 in 10,000 |
| A replica took snapshot after snapshot and never caught up. | It forgot its leader when it began the install, so it announced the end a heartbeat late, after the tail was dropped. That also cost every move a heartbeat. | seed 65 |
| The same, with a slow transfer. | The tail limit dropped the entries that the snapshot needed. A tail no larger than its snapshot is kept while that is sent. | seed 8789, 1 in 10,000 |
| A client saw a node as down for ever. | A table copy that skipped from up over down to up did not count the member as changed, and left it out of its deltas. | seeds 24 and 908, 1 in 300 |
| `node trust` could not rescue a bucket whose third node was destroyed. | It skipped replicas that had missed a split, and refused any node in its first boot. It now refuses only while a disk that was found empty is being refilled. | seeds 1179, 262 and 872 |
| Buckets moved back and forth between two nodes without end. | A new replica that led before it was measured reported 0 bytes. The snapshot's offer carries the size. | seed 7614, 1 in 10,000 |
| A third forward without faults, four ways. | The leader balancer changed the table before the hand-over. A leaving leader handed over twice. The paper's route has no forward to spare for a hand-over, which now waits for the fence. A drain gave a running move another target. | seeds 16, 4111, 7017, 12798 and 8513; 1 in 750 at first |
| A transaction starved without faults. | Reads that waited for its lock filled the node's request limit, so its last prewrite was shed, while it kept renewing. Prewrites have headroom over reads. | seed 15052, 1 in 15,000 |
| A drain never ended. | It was accepted while the control group was growing from two to three. | seeds 652 and 3558 |
| **A bucket lost its quorum for good.** | A move that was given another target left its first newcomer a voter that the table did not name, and `node remove` then shut that node out. Removal waits for the moves that were under way. | seeds 5364 and 9938, 1 in 6,000, once the operator removed nodes hastily |
| A removed replica stayed for ever. | As a deposed leader it had logged a configuration that never committed, at a higher index than the table's. | seed 8625, 1 in 12,000 |
| A new layout of the rows was about to assume that versions are written again only in a replay. | A restarted leader's rows are ahead of its applied index, and its snapshot takes them to a node that never restarted. | an assertion in the simulated rows, 1 in 110 |
| A hand-over never happened, and repairs queued behind it. | With a small backlog limit, the few records of an idle node made it "strained". The threshold has a floor. | 22 seeds in 30,000, minutes after the change |
| A move of the control group never ended. | A dead old member held it up, so every newcomer was shunned, and then too few candidates were left to choose anew. | seed 20286, 1 in 30,000 |
| Two replicas deposed each other for ever. | A change made that day, and a new leader that sent nothing until its first heartbeat: see [failover.md](failover.md). | seed 664, 1 in 3,000 |
| Transactions waited for each other's memory for locks. | See [large-values.md](large-values.md). | seed 847, 1 in 3,000, once the seeds drew that limit |
| **A node stopped with an exception.** | As a deposed leader of the control group that did not know yet, it heard of a bucket on a node that had joined since. Such facts are ignored. | seed 14024, 1 in 25,000 |
| A drain never ended. | A second drain was accepted for a node that was still empty, though the first counted on it. | seed 9331, 1 in 25,000 |
| A third forward without faults. | A replica that was installing a snapshot forwarded by the table, although it knew the leader. | seed 12798 again, 1 in 25,000 |
| Moves were given up as stuck in a run without faults. | The rate limit's allowance was capped at one part a tick, whatever rate was set: 100 MiB/s with the default sizes. | seed 22325, rerun as a seed that had once failed |
| One transaction stopped all writers of a node until it timed out. | Its own locks exceeded `lock-bytes`, so it waited for memory that only it could free. It now goes on if the others hold little, up to 72 MiB, and beyond that it gets a conflict. With the defaults this takes a small node and keys of kilobytes. | seed 847 again, 1 in 4,000, after a change of timing |

**One failed seed was the simulator's own fault.** In seed 214, in a trial that drew seven more thresholds, two new nodes never joined
after a recovery. The only members in their `--join` were nodes 1 to 3. They were cut off from 2 and 3, and so was node 1, which
could not get their joins to a leader. Node 1 was then removed, and 2 and 3 were destroyed. The one member left had started after them, so
every address that they asked was dead or in no cluster. They answered "check --join", and rightly waited: an empty node joins only
where its `--join` leads ([identity.md](identity.md)). The simulated operator now restarts such nodes with a current list. With that change
alone, the run is the same up to the restart, and both join within 0.7 s of it.

## Found by reading the code against its libraries

None was seen in a run, and none has a test.

| what could go wrong | cause and fix |
|---|---|
| A node that is out of file descriptors could stop. | Netty then calls a dial's listener on another thread, which raced with the loop. The listener now hands over to the loop. |
| A slow client was closed for "stopping in the middle of a frame". | It was the node that had stopped reading. That time no longer counts. |
| Compactions were let off their pace too late. | RocksDB counts each deeper level as a sorted run too, and the pacer counted only the files of level 0. |
| Reads lost their fast path where the node did not own its files. | `O_NOATIME` is refused there. It is no longer asked for. |

## Found by reading the storage against its contracts

Each has a test. None was seen in a run.

| what could go wrong | cause and fix |
|---|---|
| **A node gave up a sound disk** that it had no permission to read, as after a copy made by root. | `Files.exists` also says no when it cannot tell. Only "no such file" now counts as missing. Reproduced with a real node, which now exits and names the file. |
| **The cleaner could free a live value**, after which every read of it stops the node. | It sealed the newest value file without the writer's lock. A value already in the file, whose version could not be looked up yet, passed for garbage. It took a value of over 1 MiB and a writer that stalls between two statements. Sealing now takes that lock. |
| A batch could be acknowledged in a log file whose name was not durable. | The sync of the folder was inside the step that is retried for a full disk, and the retry skipped it. It is now outside, so a failure stops the node. |

## Found with data five times the memory

| what went wrong | cause and fix |
|---|---|
| A small node never recovered from a few seconds of overload. | Late commits made the writer look up nearly every key on disk, which made commits later. See [storage-layout.md](storage-layout.md#data-beyond-memory). |

## Found by running the tests again and again

**`status` said healthy too early.** `CrashTest` empties node 2, waits for health, and kills node 1. Twice, no commit
followed. A loop of those steps failed in one of its first 10 rounds: a bucket had just split, the child was not yet in the table, and
`status` looked only at the table, so it missed that the child was still unproven on node 2. An operator who replaces
disks one at a time relies on exactly that answer. It now also examines the groups that only nodes name. Reading the same
path showed that an emptied node with no replicas yet had nothing to complain of, so its `/health` said 200; a node now
says that it is refilling. The same loop then passed 109 times in 109.

## Found by the third independent check

No answer was wrong. [restarts.md](restarts.md) has the two faults that stopped buckets.

| what went wrong | cause and fix |
|---|---|
| **One legal transaction ended 512 MiB nodes**, in 6 clusters of 6, and often again after their restart. It had 100,000 keys and 64 MiB. | A checkpoint holds the locks' values. An earlier fix shared values of over 16 KiB with it, and was tested only with 8 MiB ones. Smaller values were copied twice, once for the bucket and once for the node: three times 70 MB in a heap of 208 MiB. The checkpoint is now encoded straight into the buffer that RocksDB takes, off the loop, and its format is the same. Our first test of this passed without the fix, since no checkpoint fell among its locks. |
| **8,000 keys of 8 KiB put such nodes into a loop of crashes**, and even 1 GiB did not start them. | Four copies that nobody counted. Admission and the rows' backlog counted values and not keys. A leader kept the request's copy of every lock under 16 KiB. After a restart, any entry from the checkpoint kept all of it alive. With those fixed, one node in two runs of 70 s still ended, because every lock names the primary: these 63 MiB were 125 in locks, which could never commit and starved other writers as it tried. The client now adds a short primary of its own, a deletion of a reserved row. Leaving a repeated primary out of the log would have changed the format. Then 23 such transactions of four shapes all committed, with no node ending. Those of 8 KiB keys still take 1 to 24 s on such nodes, and slow the other writers. |
| **With rows of 8 KiB, a 1 GiB node grew to 3.4 GiB**, and scans and the backup timed out, even with no load. Found when the check was repeated. | A key longer than a block gets a block, an index partition and an entry in the pinned top index all to itself, and the comparator for timestamps never shortens it. So every key was in memory. Large blocks for everybody would slow reads beyond memory, and hashing long rows would change the format. `BlockSizes` now follows the length of the keys in the indexes: 30,000 such keys take 3.9 MB of cache, and not 241. The Java binding has no setter for this, so it calls a private constructor, which a test pins. |
| A full tail of 1 GiB took 2.5 GB of heap, with values of one byte. | Only encoded bytes were counted. Each entry now counts 96 bytes more. |
| Freed value files kept 361 MiB for 10 MiB of data. | Spares were counted as if all had today's file size. They are now counted in bytes. |

## A restore that waited for a writer that waited for it

Seed 10488, with no fault: a restore stayed in its first phase for 30 s. A transaction had locked a key in one bucket, and its other prewrite was sent back by a bucket
that had closed. It retried and renewed until its deadline, while the first bucket waited for the lock to go. A closed bucket now refuses renewals too, so the lock expires.
To answer the prewrite with a conflict would have been quicker, but a `put` during a restore would then name a conflict as its cause.

## Resting groups lost their leaders on a busy node

Seed 27963, with no fault: the oracle's follower campaigned while its leader was sound and beating. A node's beats stand in for a resting group's heartbeats for
2 s, and the leader visited each such group at every twentieth beat. But a beat comes at the first tick after its period, so a node with long turns beats less often.
At 66 ms for 50, twenty beats outlasted the rest and the election timeout together. With default settings, turns of 80 ms gave 152 needless elections in 30 s among 14
groups, on just the node that could least afford them. The visits now go by the clock, and the same test gives none.

## Two seeds that we blamed on the balancer

We had read both as "the balancer does not settle a large file". Their tables show steady progress in filling a new node, and no move that is undone for balance.

| seed | fails with | cause |
|---|---|---|
| 24688 | A bucket is still changing after 60 s | The simulator allows a second more for each bucket beyond 100, but counted them when it began to wait. The file then grew from 33 to 407. It now counts as it goes. |
| 24820 | The auditor is still waiting after 60 s | The seed drew a snapshot limit of 2.9 s, and one scan of its 432 buckets takes 6. Every audit rightly ended as too old. Large files now draw a limit of 20 s or more. |

## Two outages after a recovery

| seed | what went wrong | cause and fix |
|---|---|---|
| 26040 | A bucket's only replica was on a draining node, and it got no others, though three sound nodes were up. | Its move had a target of one live node and two that were then lost. Once the move was overdue, repair looked for three hosts outside that target, found two, and left it as it was, for ever. It now completes the set with any host. |
| 28594, 101849 | A recovery stood still while it asked every node for its highest timestamp. | Questions to the lost oracle filled the control leader's request limit, so it shed the reports that would have ended that. A recovery's plan and reports are no longer shed. Our first script of this passed without the fix, twice: a client's request for a timestamp takes two places and so left one free, and with one node flooded the recovery got through anyway. |

## A control group that moved for ever

Seed 113646 destroyed two of the control group's three first nodes, one before and one during its move. The group was sound, with voters 1, 3, 4 and 5, but the table shows a move
only when it is whole, and still said 1, 2 and 3. When a newcomer's disk filled, the planner brought "the holders" back into the target, dead node 2 among them. That one could never
catch up, so the move was overdue, the sound newcomers were blamed, and it all began again. `node remove` was refused too, since by the table the group had no majority.
An overdue move now drops its silent nodes first. (Our first fix dropped only those that count as lost. In seed 171478 the dead two were a whole zone, which is waited for much longer.) Dropping them from every target would have shrunk a group of five whenever a node was away for a minute.

## A twin that was an echo

In seeds 113165 and 117825 a node came back with an old disk and a clock that had been set back, so its start had a lower number than the dead one's. That should cost one more start.
But the network repeated the dead start's frames for seconds, its peers took them for signs of life, and the node exited for good as a twin. Frames now carry their sender's uptime,
and a frame shows life only as far as that has advanced. A challenge and its answer would have been exact, for two more kinds of message.

## Moves that waited behind spills

Seed 127648 had 392 buckets and room for 2 bytes of log tails, and had not settled after six minutes. Each replica's spill was a task of its own in the rows' lane, where a
snapshot also opens its view, so moves went overdue and began again. We first took it for an oscillating balancer. With one task for all that has gathered, the same seed settles in
under two minutes. A real node meets this when a peer that shares hundreds of its buckets is away for long.

## A hand-over that was given up too late

In seed 148140, with no fault, a successor caught up just before the hand-over's patience ran out. The leader told it to take over, gave up 6 ms later, and logged a lease.
The successor's new term deposed the leader, but its log was now too short to win, so the group waited for a timeout. The patience now begins again when the order is sent.

Seed 148185 was the simulator's fault. One of its long runs left 2,500 notifications, which its workers were clearing at a steady 20 a second when two minutes were up. Long runs now get longer.
So was seed 168405, another long one: its only bucket had 840 KB of history, which took 27 s to copy in parts of 355 bytes, and the repair and a drain needed three copies in a minute.

## Snapshots that repeated, and a recovery that could not plan

| seed | cause | fix |
|---|---|---|
| 178726 | With tails of a few bytes, the first append after each snapshot was dropped by a congested receiver. The entry was then trimmed, so snapshots repeated for ever. | The leader keeps the entries after a snapshot until its receiver has had time for them. |
| 192997 | `recover` looked only twice for all nodes to have the newest table. While buckets moved, some node was always one version behind. | The plan waits out a table that is still spreading. |

## A follower that stayed ten entries behind

In seeds 197782, 207234 and 257376 a replica of the oracle was sent exactly one entry for each new one, for minutes, so it never became healthy and a move never ended. A lagging follower earns twice
what is proposed, and each heartbeat dropped what was unspent and also took those earnings off the least rate. The oracle proposes in the very tick of its heartbeat, so it could never spend them.
What was earned in the last period now carries over for one more. It takes a least rate as low as the group's own writing, which these seeds drew. `CatchUpTest` has the case.

## Elections without a fault

Seeds 206440, 218105, 235896 and 253071 all drew a tick as long as the heartbeat, 50 ms. A beat can then miss one tick by a millisecond and wait in the outbox for the next, so punctual beats
are 150 ms apart. A punctual partner was given up after four sevenths of the election time, 142 ms. That limit is now never below the longest gap that ticks can cause. With the default
timing (400 ms against 150) nothing changes. A heartbeat that does not drift would have been the deeper fix, but would have changed the timing of every node just before a release.

## Healthy buckets that were excused

Seed 204213 said that a node had left an export open. It was a new one each time: the repair delay, 204 ms, was shorter than a round of the safe point, so sound buckets were excused twice a second,
and each excusal sends every node through all its keys. A bucket is now not excused sooner than a node counts as down.

We also tried to begin the window of silence when a round opens. By our reading, a round that outlasts a window can get the buckets that answered early excused at the start of the next, which costs a needless pass and no
wrong answer. That change failed two cases of `CleanUpFaultsTest` (482 rows against a limit of 481, and a bucket left without a quorum), which we did not trace, so it is not in.

## More that were the simulator's fault

| seed | fails with | cause |
|---|---|---|
| 197785, 206966 | The auditor is still waiting | Long runs with observers leave thousands of deleted notices, which a follower's hold keeps. The audit went steadily through 600 small pages at each try, and rightly ended as too old at limits of 5.1 and 3.1 s. Such runs now draw 20 s or more. |
| 239994 | A notification was lost | It was not: the trace shows its run committed 140 ms before the check, which goes by the rows. With one replica, nothing had waited for those to be written. The check now does. |
| 259282 | A notification was handled twice across a recovery | It was not: nine triggers and nine runs alternate. The check left out one trigger as that of a spilled page's run, though the trace shows an ordinary run of the other observer. Every run leaves a deleted page, and the check told the two kinds apart by the run's notice, which the versions left by a recovery need not include. A trigger now counts as a page's only if the page is of the same observer. |
| 278469, 285314, 317350 | The follower of changes timed out | The simulated carrier's sleeps kept a restore's buckets closed for over 10 s. In such runs the follower now waits 30 s, like the other clients. |

## A log that could not be replayed

In seed 268846 a node failed as it started. It had led a bucket that a recovery rebuilt, and had an entry that it had not logged yet. The salvage applied that entry, and it was logged only
afterwards, in a record that called it applied already. The leader now logs what it has before the salvage. No scripted test has this case.

## A restore that was done without its first parts

Seed 286113 was a wrong answer. A node was cut off while a restore was closing the buckets, and the cluster was then recovered from that node alone. Its control group began loading in the same
round as the lost one had, at another timestamp. The command, which had loaded five parts into the lost nodes, saw its own round and went on with the rest. The restore was reported as done.
A round from before the control group was rebuilt now starts over where it would begin loading. `RestoreFaultsTest` has the case.

## Seeds that still fail

A seed is exact for one version of the code, so these may pass today with their cause still there.
The causes of 250816, 262245, 278827, 317898 and 342253 have since been shown on real processes, and have files in [bugs/](bugs/).
Three more failed on e2ab588, and are traced: [5374](bugs/recovery-from-a-torn-table.md), [8160](bugs/two-generations-get-one-number.md) and [59964](bugs/idle-client-outlives-its-nodes.md).

| seed | what its trace shows | a wrong answer? |
|---|---|---|
| 250816 | `recover` lists a transaction whose primary's bucket was not lost. That sound bucket had raised its horizon to the recovery's timestamp and had no trace of the transaction, so it answered "too old". The search then found no commit, and the lock was rolled back. | No: only the report has a line too many. If the recovery's question says that the asker holds a lock, the seed passes. But here the asker was a rebuilt bucket, whose lock may have ended long ago, so that is not safe as it stands. |
| 262245 | Two processes were node 6, and the real one exited, calling the other a twin. An emptied node had rejoined with the table of the given-up side, and then entered the new generation. Until it got the new table, it welcomed a newcomer with the old one, under an id that the new generation had given to another. A welcome is not checked against the ids that its lineage gives up. | None was seen: the newcomer counts as an emptied disk. It costs a sound node, and takes given-up nodes that still run while others join. |
| 277366 | `init` was answered before the first node had synced its table. All nodes lost power 2 ms later, and came back in no cluster. | Not for users: the simulator sends the bare request, while the command and `Admin.init` go on to wait until the cluster is healthy. |
| 278827 | A node with an empty disk and a clock that ran five times too fast took its own dead start for a twin, and exited. It subtracts the silence that a peer measured from its own time, so the dead start seemed to go on. | No: an outage of one node. |
| 272872 | As 206966, but in a short run: the audit goes steadily through 350 pages, mostly of observers' keys, and ends as too old at a limit of 3.4 s. The simulator asks too much, though it also shows what kept deletions cost a scan. | No. |
| 317898 | Another false twin. Two peers gave silences for the dead start that were 2 s apart, and the node takes any two sightings 1.5 s apart, from whichever peers, for proof that it lives. Why one had heard it so much later is not traced. | No: an outage of one node. |
| 342253 | A coordinated transaction committed in entries that were then lost, and a reader saw it. The recovery listed it and rolled it back, so its client was later told "not committed". The check takes that answer to mean that it never committed, and objects to the read. | No: the loss was reported. |
| 323761 | On eff362f8, a client's table was two generations old. It asked six removed nodes in turn for a newer one, 2.5 s each, until its 15 s were over, and then began again. It never asked the live node that gave it timestamps. | No: it times out. [Fixed](bugs/table-is-asked-of-dead-nodes.md). |
