# The check of recovery, restore and backup in 0.3.0

A model that wrote none of the design read it against its promises, tried each suspicion in the simulator, and judged a record of clients'
calls on real processes. It then wrote the fixes, so those have had no second reader.

## What was found

All eight were found by reading, and the record showed none of them. The first six were reproduced before they were fixed.

| fault | fix | test |
|---|---|---|
| **Half a transaction was visible.** A leader that was paused before a secondary's commit woke during the search, and reported its range as searched. The transaction was rolled back beside its committed key. | Only a replica that has applied the recovery's fence searches. No client commits a secondary after that entry. | `RecoveryRacesTest` |
| **One snapshot was torn.** It showed a primary before the loss, and a secondary that was rolled back after it. A hold or a resumed backup reads so, and the backup would be called whole. | A bucket raises its horizon before it lists a stranded lock, and a read that has waited checks that again. | the same |
| **A node that nobody named was given up**, with its replicas, if it joined between the plan and its recording. The check of a backup lies between the two, and new machines are to be expected just then. | The control group sets the generation's last member. | the same |
| **A bucket served as empty.** Its survivor was still closed for a restore that had since ended, and its refill was abandoned before it took a step. | Every step remembers that the bucket was closed, not only the closing one. | `RestoreFaultsTest` |
| **A restored cluster refused every snapshot.** An oracle that was rebuilt before the first load resumed below the restore's timestamp. | The gauge reads the table's jobs. | the same |
| **A recovery stood still for good** if a lock with a known outcome waited behind a stranded one on the same key. | Such a lock waits for the next stage. | `RecoveryRacesTest` |
| `recover` could exit 0 with a range unfilled, since a bucket with no leader passed for one that has its data. | It waits for every bucket's leader. | `RecoverCommandTest` |
| `--resume` would finish a backup that the other side of a recovered cluster had begun, and call the mixture whole. | The plan names its generation. | the same |

For the torn snapshot, two other fixes were ruled out by reading. A refusal in the backup would leave holds torn. A horizon that is raised
with the rollback comes too late, since an ordinary resolver may learn of that from the primary first.

Suspicions that came to nothing: a commit that its client or coordinator reruns after a recovery; a step of a restore from a leader with an
old table; proof that clean-up removes beside a lost bucket; a power loss on all nodes that also takes two disks, which needs `node trust` and
says so; and a cluster of 0.2.0 that loses three of five nodes. That one refused to recover until its survivors were upgraded, was refilled from
a backup of format 2, served 0.2.0 commands, and stopped the old nodes when they came back. The last two were tried once each on real processes.

## The record

```sh
journal/independent-check/recovery/run.py /tmp/run    # from a checkout's root, with JAVA_HOME set; about 3 minutes
```

`Witness.java` writes down every timestamp, write, outcome and read: gets, scans, old snapshots, snapshots that stay open, and workers that die or
stall in mid-commit. `run.py` plays the operator, and takes the ranges, times and transactions from what `recover` prints. `judge.py` allows those losses and no others.

| cluster | under load |
|---|---|
| Five nodes, which split as they go | A backup while a node pauses. Two disks are emptied while a survivor lags; the command is killed, a node pauses, and a client sleeps through it all. Then all three nodes of a bucket freeze, with the oracle and the control group; that is recovered from the backup, and they wake. |
| Three nodes | A restore is abandoned. In a second, the command is killed and two disks are emptied; it is recovered, and joined while a node pauses. |

| promise | how it is judged |
|---|---|
| Only the listed transactions, and a range's writes since the printed time or the backup, are lost | Every value and absence, against all writes of its key. |
| Recovery invents nothing | A value must have a writer that did not fail, and that was not listed as rolled back. |
| No transaction that began before commits torn after it | A commit that was acknowledged after the recovery is excused nothing. |
| What is lost stays lost, and what outlived it stays | Reads between two recoveries must agree. |
| Old snapshots are refused, or unchanged | No rebuilt range answers one, and one snapshot gives a key one value. |
| Timestamps go on above all earlier ones, and two writers of a key don't overlap | Every timestamp and commit. |
| Given-up nodes stop at the first contact, and clients refuse them | They must exit within 30 s, and no read is excused for them. |
| A restore is seen whole or not at all, is the backup's snapshot, and leaves nothing if abandoned | It is judged as one transaction, which the recovery does not excuse. |

Each run also falsifies its record in five ways, and fails if one goes unnoticed. The judge was wrong once: it took the time at which a paused client
learned of a commit for the time of the commit.

| commit | seeds | commits | values and absences checked | acknowledged writes lost, all as reported | violations |
|---|---|--:|--:|--:|--:|
| c904a34 | 3 | 9,678 | 93,064 | 3,062 | 0 |
| 4100f07 | 4, 5 | 17,011 | 177,780 | 4,803 | 0 |
| b734610 | 6 | 9,962 | 104,448 | 2,316 | 0 |

Two runs before those ended early, on faults of `run.py`. The machine was shared, at a load of 50 to 110.

The record has no observers, S3, TLS, five replicas, coordinated commits or rival generations. Those were only read.

## What it left open

All of this has been fixed since. [The recovery's entry](../../recovery-plan.md) has the first and the last.

- The period in doubt was by the clocks of the bucket's leaders, so one that ran ahead made it too short.
- With three of five nodes frozen and named as lost, `recover --accept-loss --backup` once gave up with "no answer" from one of them. The backup is checked before the recovery,
  when no control group marks nodes as down, and a file was given to a frozen node five times in a row. Eighteen checks of one file beside three frozen nodes took 1 to 26 s, in steps of 5.
  After a silence, only nodes that answer get work now.
- A script that refills from a partial backup once found keys missing. The product was right, and had named the range that was left out. The script pauses two nodes for the backup, and
  then loses a bucket that has at most one of them. After a pause of over 30 s, repair may move the very bucket that was left out off one of the two, and the script chooses it. With
  pauses of 36 to 51 s, that happened in 3 runs of 7.
- A refill could not tell whose backup of format 1 it was given. It now refuses one, unless the cluster was restored from it.
- The table kept only the last recovery's report.
