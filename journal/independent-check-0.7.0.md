# The independent check of 0.7.0

A model that wrote none of the system recorded what real clients sent and got while real nodes failed under load, and judged each record by the brief and the manual.
[Its programs](independent-check/whole) share no code with the product's checker.

## Result

**No run lost a commit or gave a wrong answer.** The whole check passed on 0d07f5a2, with seed 2:

| scenario | faults | commits | values and absences | buckets in the end | longest wait for a commit after a fault, s |
|---|--:|--:|--:|--:|--:|
| `plain` | 12 | 15,095 | 299,027 | 14 | 13.0 |
| `tls` | 12 | 6,758 | 146,437 | 7 | 35.1 |
| `double` | 16 | 15,827 | 468,420 | 20 | 19.4 |
| `overload` | 9 | 35,528 | 167,942 | 9 | 9.9 |
| `storms` | 24 | 35,064 | 271,100 | 13 | 5.3 |
| `five` | 6 | 9,585 | 137,608 | 11 | 5.6 |
| `copies` | 9 | 27,667 | 953,873 | 27 | 1.8 |
| `upgrade` | 14 | 35,177 | 419,196 | 24 | 6.0 |
| `recovery` | 1 | 15,830 | 8,787 reads of three keys | | |
| all | 103 | 196,531 | 2,863,603 | | |

The waits include the starts of JVMs on shared cores, at a load average of about 120, so they say nothing about speed.

| in those runs | |
|---|---|
| Commits by client | Java 148,489, Python 16,849, gateways 5,891, and 0.6.0's Java 7,434 and Python 2,038. The rest were the recovery's. |
| Their paths | 50,362 by direct stores, 36,869 by coordinated ones, 73,282 by stores with the agent, and 39,975 serializable |
| Outcomes | 1,073 were unknown at first, and 95 more were never told. The nodes rolled 2,846 locks back. |
| Gateways | 3,672 commits were sent more than once. 4,167 answers said that an earlier copy had committed, and 1,967 were 409. |
| Scans | 10,431 ordered ones, 1,766 counts, 689 others, and 33,657 listings |
| Replicas | 275 benches, 42 releases, 7 old copies caught, and 290 snapshots installed |
| Overload | 138,727 refusals |
| The recovery | 2,273 reads were refused as in doubt, and 19 lacked a commit from the time that it had reported. |

| also | runs | faults | commits | result |
|---|--:|--:|--:|---|
| On 8b8112c5, a later fix of recovery: `recovery` with five nodes and with three, and `plain` with a killed oracle | 3 | 5 | 41,723 | Passed. With three nodes, the oracle and the control group were rebuilt. |
| The older tools on 0d07f5a2: `faults.py all`, `sweeps.py` and `path/run.py` | 3 | | 23,088 | Passed. `erasure.py` and `faults.py twins` passed only on earlier commits, and were not repeated. |
| The first round, on ee9e101f, eaf30e5a and 173f61c2 | 26 | 377 | 760,154 | No wrong answer in 8,642,395. One failed for the check's own mistake. |
| On 08193c9d, partly on cores that other work had swamped | 7 | 44 | 107,965 | No wrong answer. Four passed, and **three failed for time**: see [below](#what-was-found). |

## Method

```sh
# As root. It builds both checkouts, and runs every scenario. Four cores take about 25 minutes.
LANES='0-3 4-7' journal/independent-check/whole/all /tmp/check CHECKOUT_OF_0.6.0
```

Each node has a network namespace of its own. Buckets of 1 MiB split throughout, and the retention time is 10 s. These clients work on the same keys, in the default table, a hashed one and an ordered one:

- Java stores that commit directly, through a coordinator, by their own choice, and with an image that never improves. Half use the link agent, and a third have a timeout of 1 s.
- Python stores, with and without the agent.
- Callers of two gateways. They send copies of a commit side by side, after hanging up, and up to 40 s later, and other writes with the same snapshot.
- Workers that stop at each stage of a commit, and whole processes that are killed.

A transaction whose client may never learn its outcome also writes a key of its own. The last read of changes gives that key's timestamp. So the judge knows every commit, and just one answer is right for each read, except where a sweep is deleting.

| scenario | nodes | its own faults |
|---|---|---|
| `plain` | 5 | Two nodes killed at once, the oracle killed, an old disk beside a lagging replica, and a drain with a fault in its way |
| `tls` | 4, with two loops and TLS | All killed at once, SIGTERM, an emptied disk, and a drain. One worker has a limited certificate. |
| `double` | 5 | Two faults in one bucket: see P7 below |
| `overload` | 3, with `request-limit=1000` | Floods of 3,000 threads and 200 more stores, each with a fault |
| `storms` | 3 | Ten short pauses and cuts in a row, beside 80 threads that never rest |
| `five` | 5, with five replicas | Two emptied disks at once, and restarts beside a dead node |
| `copies` | 3, a standby and a restored node | Faults during a chain of backups and on the standby, which is then promoted under load |
| `upgrade` | 5 of 0.6.0, upgraded one by one | Kills, old and emptied disks and drains, at the steps between. Java and Python clients of both releases run throughout, and the agent is of 0.6.0 until it is killed. |
| `recovery` | 5 | Two nodes lost for good while a third replica lags, and `recover --accept-loss` |

Between those, nodes are paused, cut off one way or both, from clients too, or lose 8% of their packets, and leaders wake up deposed. Gateways, the agent and workers are paused and killed.
After each fault, a commit of 150 rows must succeed within 45 s. In the end the cluster must be healthy, with no lock left and equal replicas.

## The promises

P1 to P7 are the [manual's](../docs/promises.md). The brief's five promises are P1 to P5.

| promise | how it was checked |
|---|---|
| P1: no acknowledged commit is lost, and no failed one takes effect | Every read, and a last scan of every table. What a client was told must agree with `outcome` and with the transaction's own key. |
| P2: a snapshot has exactly the earlier commits, whole | Every value and absence of every get, listing and scan, also at snapshots up to 20 s old and with a transaction's own writes. A scan must give each key once, and its parts must add up. |
| P2: a new snapshot has all acknowledged commits. P6: timestamps never repeat or go back | All timestamps, against the machine's monotonic clock |
| P3: of two concurrent writers, at most one commits | No commit of a key lies between another writer's start and commit. For a serializable one, the same for all that it read or listed. |
| P4: two forwards at most | The Java stores' own counts. The judge does not see the wire, so this trusts the product's counting. |
| P5: no wrong answer without a quorum | The same reads. Clients still reach the nodes that are cut off from their peers. |
| P7: an empty or old disk catches up first | Such a node is left alone with a replica that lacks the last commits, and with the clients. Two bad disks at once must give no wrong answer, and serve once the true ones are back. |
| The restart rule's table | With A benched: restarts of the others; B down and one of them back with its own, an old or an empty disk; B paused and woken. Each must serve with no operator. After a power loss from which one node stays away, `node trust --all` must be enough. |
| A dead worker's locks are settled, also in splits and moves | The same reads, and no lock in the end |
| Versions last for the retention time | No "too old" within 7 s |
| Tables keep keys apart. A dropped one is refused, and a new one of its name is empty | All three tables have the same row names. A fourth is created and dropped again and again. |
| An ordered scan is exact and in order | By prefix and range, with limits, column prefixes, no values and resumption, and `count`. Meanwhile rows are inserted, deleted by `deleteRow` and swept. |
| A gateway's commit takes effect at most once. 409 means that no copy has or can | All answers to all copies, against the outcome. A 409 also needs a write that caused it. Its pages must be of one snapshot, whichever gateway serves them. |
| A limited certificate writes nothing else, and gets no more through a gateway or the agent | A forbidden write must void its transaction, and a forbidden read must be refused, throughout the faults of `tls`. |
| Overload delays or refuses, and is never wrong | The same checks. The nodes' counters show refusals and rationing. |
| Programs of 0.6.0 work during and after the upgrade. Tables wait for its end | They join the record. `table create` is tried before the last node. |
| Changes and feeds leave out nothing | Each list against the commits between its snapshots |
| An observer misses no change, and commits at most one run for each, with no overlap | Java and Python workers share one observer. Each run leaves a key of its own. |
| A sweep deletes every older key that matches, and no later one | Deletions by prefix in the ordered table, beside writers of those rows |
| A standby shows whole snapshots of its source, and is promoted to one. A chain restores its snapshot | Their reads and whole scans join the source's record. |
| A recovery invents nothing, loses only what it says, and refuses what may be torn | Each transaction writes one value to three keys. No read may show two values, or lack a commit from before the timestamp that `recover` prints. |
| Rewind, expiry, backfill, a sweep's stop, erasure, holds, two processes as one node, `DueQueue` and `Index` | The [older tools](independent-check.md), and [those of the transaction path](independent-check-path.md) |

## Not checked

- **Scale and speed,** and so the brief's 2,000 stale clients and 300,000 timestamps a second. All ran on one crowded machine, with 1 MiB buckets and under 1,000 commits a second on average.
- **Real power loss.** A killed process keeps its unsynced writes, so these runs can't show that a commit was synced first. `bin/power-loss` does that.
- Wrong clocks, damaged, full or hung disks, slow links, zones, relays, control nodes, and adding or removing a node.
- The nodes' optimizing compiler, except in `overload` and one run of `storms`. Elsewhere it is off, since restarts would take the whole machine.
- TLS during the upgrade, revocation and renewal, and going back to 0.6.0.
- Continuous backups, S3, `import`, `pack`, Spark, asyncio, combiners, counters, `Versions`, and a gateway's `DELETE`.
- A recovery from a backup, the orders that a rebuilt control group loses, and parked notifications.
- That an ordered table's index had really forgotten a row's name before the row returned. The load allows it, but no counter shows it.
- The limits on time, such as 1.5 s for a dead writer's locks, and what `status`, the metrics and the exit codes promise.

## The check can fail

`judge.py FOLDER forge` falsifies a real record in 24 ways, and `recovery.py` its own in two. All were caught in every attempt. Four bugs of `simulator/plants` were also switched on in real processes:

| planted bug | what the judge found |
|---|---|
| `ordered-without-mark` | Two keys missing from ordered scans |
| `detached-commit-ignores-receipt` | 79 commits that took effect and got a 409 |
| `recheck-passes-locks` | Five reads that were not serializable, and a lost update |
| `shared-commit-unknown-as-abort` | **Missed at first.** A fault meets only the commits that are under way as it begins, and the load had few. That led to `storms`, and to the 80 threads during each cut. The first run of `storms` then showed a failed commit's values. |

With `trust-disk=1`, the second old disk made a node stop itself, which fails a run.

## What was found

No bug of the product. These are all the runs that failed without a planted bug, and what else stood out:

| seen | judgement |
|---|---|
| On 08193c9d, `upgrade` had no commit of 150 rows within 45 s after two nodes were killed. Its record was right, and the cluster healthy afterwards. | Its four cores had about 30 runnable threads, and JVMs took up to 50 s to start. That is the likely cause, and it was not traced further. The same seed passed on 0d07f5a2, with the same limit. |
| On the same cores, `double` and `plain` ended at `init`, before any fault, since their nodes were not listening yet. | `init` now waits for two minutes. One run of `storms` also never started, for a wrong option of ours. |
| In its first copy, a standby said that a table did not exist, and gave a snapshot with a later timestamp than its first real one. It served no key through that. | The check was wrong to fail it, since a standby promises no keys then. It now allows both until the first read succeeds. |
| `faults.py all` waited for good after an emptied disk beside a restarted one. Its record was right. | The manual says that this waits for an operator, and `node trust --all` ended it. The script now runs that when `status` advises it. Its later run did not reach that fault. |
| The last `double` had 5,554 requests refused for needing a third forward, and the first round 123 in all. | P4 allows that during failures. The cause was not traced. That run alone had two old disks at once. |
| The older of two processes of one node exited with 1, where the manual says 2. | It was cut off from all that heard the newer one, so it could not tell that from a dead start. |
| On busy cores, a scan of a few megabytes in hash order took about 5 s, and a list of changes or a feed's batch up to 88 s through faults. | Probably the share of bulk work, though `bulk-percent=90` helped little. It was not traced. So the runs have far fewer of these than of ordered scans. |
