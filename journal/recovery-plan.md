# A recovery that the cluster carries out

## The problem

`recover` was a row of steps in the command's memory, beside a cluster that did not know of them. Fault scripts and reading found eight
ways in which that answered wrongly:

| what happened | cause |
|---|---|
| A survivor paused, and its buckets were rebuilt empty | Whoever was silent counted as lost. |
| An interrupted command, run again, did nothing | Only the first run knew what was unfilled. |
| Half of a transaction that never committed appeared | A page of an observer's ledger has a made-up start, and passed for proof. |
| An old snapshot read as empty, or lacked a value that it had shown | A rebuilt bucket answered for all times. |
| A snapshot changed its value | The new oracle knew of stored timestamps only, not of holds and reads. |
| A lost write was older than the period in doubt | The period began at a timestamp, and those run ahead of the clock. |
| A commit came back after `outcome` had denied it | The survivor's whole log was applied, with a deposed leader's last entry. |
| A transaction committed torn afterwards | Its secondary lock was lost, and its primary's bucket never heard of the recovery. |

## Who owns the job

| option | why not, or why |
|---|---|
| The command keeps a file of its progress | The cluster still doesn't know, and nothing goes on without the command. |
| Each node logs the plan, and gossips it | Needs its own agreement on which of two plans counts, and on when a stage is over. |
| The control leader sends orders, and records the answers | Every order needs a rule against arriving late. |
| **The plan is in the table, and nodes follow it** | Built. It is how splits and moves work already. A node repeats all that it has done in the present step, so no leader need remember it, and a report of another step is ignored. |

A lost control group is rebuilt with the plan in its first table, in one batch of the log. Its host follows from who answers, and from nothing
that changes, so two commands can't choose two hosts. We had first chosen the node with the newest table, which gossip changes.

A stage ends when the reported *hash ranges* cover the whole space. Counting buckets would need rules for splits and moves in mid-stage.

## Ending older transactions

A transaction may have lost a lock without anybody knowing which. So before a lost bucket serves, every other bucket raises its fence to the
recovery's timestamp and rolls back its older primaries. That needs no new log command. It costs every open transaction one rerun, and makes
the recovery wait for any unrelated bucket that has no leader. Refusing such commits by the table instead would not wait, but a leader with an old table would
take them.

A secondary commit below the fence now makes the bucket ask the primary. Otherwise a stalled client could commit one key after the search had
found none.

## The end of the survivor's log

| option | cost |
|---|---|
| Apply it all, and list its commits | Invents a commit that a later leader overruled, beside secondaries that were rolled back. |
| Drop it | Loses locks and secondary commits, which are true in any log. |
| **Keep all but the primaries' decisions** | Built. Their locks stay, and are settled on proof. An acknowledged commit with no other trace is rolled back, and listed. |

We looked for a way to prove such an entry committed, since a follower and its leader are a majority of three. There is none: a leader sends
before it syncs, so it may have lost the entry in a power cut, and voted for a successor without it.

A lock that stays can have a later one on the same key behind it, so a leader now queues those. And a replica that restarted knew its last
commit only as an entry, so every quiet bucket lost one. A replica that has gone quiet now logs how far it has applied, at the next heartbeat.

## Times and timestamps

No timestamp bounds the period in doubt: an early commit timestamp can be lower than one that was logged before it. Nor does the time at which
the survivor got an entry, since it may have lagged. A lock carries a time of day, at most every 100 ms, and whatever follows it in the log was acknowledged later.

| whose time | why not, or why |
|---|---|
| The leader's | Built first. A clock that ran ahead made the period begin after writes that were lost. |
| The earlier of that and the survivor's at receipt | Still late if the survivor lagged. A time is a bound only if it was read *before* the entry was proposed. |
| The slowest of the bucket's voters, as last heard | One voter that is down for a day would put a day in doubt. |
| **The slowest of the leader and all nodes whose beats it hears** | Built. Beats carry the time, 7 bytes each. One right clock among them is enough. With none to hear, a lock has no time. A clock that is behind only makes the period longer. |

`LossCheck` had skipped the period in every run with a clock fault. It now uses the simulator's true time, unless two clocks have run ahead.

A read leaves no trace, so each node logs a mark 4 s above the timestamps that pass through it, and a rebuilt oracle resumes 10 s above the marks.
At first no answer waited for that record, so a jump of the timestamps, an answer and a power cut within one sync let the oracle resume below the snapshot.
A read now waits for the sync if its snapshot is beyond what the durable mark covers. That alone would make the first read after a lull of 14 s wait. So the mark
also follows the clock, with one record every 2 s, but not its jumps. The ordinary path pays two comparisons.

## Reports

The table had only the last plan, so a second recovery replaced a report that nobody had read. A flag "read" would need one more order, and a command
can die after it too. So a plan carries all earlier ones, and each report names them. Whoever records a plan adds them, not the command that made it:
the last plan may go on in between. That was a second fault, in which a plan that took over missed the transactions that were rolled back meanwhile.

## What the simulator found

One seed in ten now has a `Disaster` under load and all other faults. `LossCheck` compares what clients were told with the versions that are left.

- **A plan to rebuild a living bucket empty.** Its survivor was asked just before an earlier plan rebuilt it, and the table just after, so its
  copy looked replaced. An answer that is older than the bucket's placement now makes no plan, and a plan that takes over keeps the hosts.
- **The newest table was only on a node that the control group's host had never heard of.** Nodes only pulled tables from members that they knew.
  One that has no control group now also asks whoever reports a newer one.
- **A bucket split between the plan and its rebuilding**, on nodes that were cut off only from the operator. It was rebuilt with its child's range.
  Its host now waits for a new plan.
- **A circle of waits.** The recovery waited for a bucket, which waited for `node trust`, which was refused because that node was waiting to be
  refilled by the recovery. Trust now covers the groups that an emptied disk has got back.

Those seeds at first had no observers and no restore, and opened a bucket with no survivor empty. Now they refill it under load, and may lose a majority in the middle of a restore.
The first 2,500 such runs found these.

- **A restored notification ran twice.** A page of a restore was sent again after its notices had been spilled, so they were new again. A set of the spilled notices would
  cost memory for each, and ranges of keys don't work, since notices come in no order. A page now has a hash of its notices, which each bucket takes once.
- **Another circle of waits.** A voter had missed a split, and could take no copy of the child while it held the lost parent. The parent waited for the child to be sealed, and the child
  for that voter. Listing the child as lost was not enough: it still had a leader, since the voter's refusals count as answers. And once the parent was rebuilt, it could have committed an old
  transaction before its own turn came. So it is rebuilt during the sealing. That is safe, since its lost disks are a minority and its survivor lacks no lock.
- **Definitions of observers were lost with the control group**, when only given-up nodes had heard of them. Nothing can bring those back, but the report had said "no data".
- **"No group has lost a majority"**, said `recover`, since a leader whose clock stood still had not missed its followers. Only nodes that were down had counted against its claim, and not emptied ones.
- **Locks that stayed for ever** (seed 165151). A writer locked a key in a sound bucket while its primary's bucket awaited its data, and died. The refill put that bucket's horizon above
  its start, so the primary only ever said "too old". But such a bucket took no lock since it was rebuilt, so it can rule the commit out, and now does.
- **An oracle resumed in the year 2200.** That came from the first fix above, which logged the hash in a command's `start`. A recovery takes that field for a timestamp, whatever the command.

An independent reading found six more, which no seed had reached. `RecoveryRacesTest` has them. The worst was a deposed leader that searched
its stale rows for proof, and so tore a transaction.

Two of our scripted tests at first passed with their bugs planted. The client had refused the old snapshot by itself, so no node was asked.

## The first steps of `--accept-loss`, at 0.5.0

1. **The named nodes that are down are removed.** If one ever returns, it exits with its folder untouched. Add others if too few are left, with a `--join` that names a remaining member.
   A new node that nobody answers exits with 1 after 5 minutes.
2. **The control group and the oracle are rebuilt,** if they are lost. Neither needs a survivor. If the node that rebuilt the control group restarts, it needs `node trust`.
3. **Every open transaction is ended,** since it may have lost a lock. `transact` runs it again, but a commit in flight can end as unknown.
   This step waits for any other bucket that has no leader, so follow the advice of `status`.
4. **Each lost bucket is rebuilt from its survivor.** It serves within seconds, on that one replica, and repair then adds the others.

What follows them has been replaced by [keys in doubt](keys-in-doubt.md).
