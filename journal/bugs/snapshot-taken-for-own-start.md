# `commitOnce` and the gateway lost updates at a snapshot that was another's start or commit

**Group.** Two cases were taken for one.

**Found by** a model tester, on real nodes, in plain use.

**How it showed.** Eight threads read a counter at `snapshotAt(c + 1)`, and added one with `commitOnce`. 272 increments were confirmed, and the counter was 240. With the cursor of a transaction that had just written the key, both writers committed, 10 times of 10.

**Cause.** The commit asks a recheck whether its keys have changed since the caller's snapshot. Rechecks were made for a transaction's own start, which nobody else has. So they passed a commit at exactly that timestamp, which the snapshot lacks, and took a lock of that start for the asker's own.

**Fix.** A *detached* recheck counts such a commit, and waits for such a lock. Below feature level 8, the client first reads the changes of all its keys, which older nodes answer exactly.

| option that lost | why |
|---|---|
| Ask from one timestamp earlier | It passes the lock of that start instead, and is too old at a hold. |
| Ask from both, in turn | Right, but a second round for every commit, and too old at a hold. |
| Suspect every lock | A copy that locks its receipt late, and then fails, would count as committed. |
| Always read the changes | Each row would be read from storage, where a recheck mostly answers from memory. |

`changedSince`, `inRowsDeletedSince`, live imports and rewinds read changes, which begin at the snapshot and wait for every lock. Python has no such commit.

**Test.** `SharedSnapshotsTest`, also through a gateway. It runs below level 8 too, through a proxy that makes the node look older.

**Cost.** None on the wire but two bytes a recheck. During the upgrade, two more rounds of requests for each such commit.
