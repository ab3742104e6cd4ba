# Promises: details

Passages that [the manual's page](../../docs/promises.md) leaves out or says more briefly, as of `30fd3a53`.

These hold through any crashes, power losses, pauses and partitions, together with **empty or damaged disks under any minority of a group's replicas**.
One of that minority may be an old copy instead, with [a few exceptions](../../docs/promises.md#old-copies-that-cant-be-told). A disk stops counting as bad when `lhstore status` is healthy again.
They assume that nodes and clients run this code, and that `fdatasync` means what it says.

| | promise | limits |
|---|---|---|
| P1 | A commit is acknowledged only once its primary's commit record is durable on a majority of that bucket's replicas. It then survives the loss of any minority, and a power loss on all. | `--replicas 1` has no minority to lose. A commit that ends as *unknown* was not acknowledged, and may have happened. Every other error means that it did not and will not. |
| P2 | A read, listing or scan at snapshot T sees exactly the transactions that committed below T, never part of one, even if the writer died. A scan gives each key once. A new snapshot holds every commit acknowledged before it was asked for. | Below the safe point the answer is "too old". A snapshot that was opened within the retention time or under a hold stays readable for 6 hours more, also through a failover of the oracle. It is lost if its client is paused or cut off from the oracle for 10 s. A dead writer's keys wait for its locks to expire (1.5 s). |
| P4 | A request from any client, however stale, reaches its bucket within two forwards, also during splits and moves. | Where an election, a repair or a cut-off node would need a third, the client gets a better route and sends the request again. `status` counts those. The reads of a [hot key](../../docs/internals/commit.md#a-key-that-everybody-reads) go through a relay first. |
| P5 | Without a quorum, or while the oracle fails over, operations wait or are refused. They are never answered wrongly. | The oracle is needed for every new snapshot and commit. The control group is needed for none, but splits, repair and clean-up stop without it. |
| P6 | Timestamps never repeat or go back, across any failover. | Only their order is promised. A failover puts them a few seconds ahead of the time of day for a while, and a clock that ran ahead does for longer. A restored cluster continues above its backup, not above what the old cluster issued later. |

The [simulator](../../docs/internals/testing.md) and [`lhstore chaos`](../../docs/promises.md#checking-them) check all seven on every run.
[Changes](../../docs/changes.md), [observers](../../docs/observers.md#what-is-promised), [sweeps](../../docs/sweeps.md#what-is-promised) and the [erasure of deleted values](../../docs/internals/disk-format.md#erasure) make promises of their own.
See also the [known issues](../../README.md#known-issues).

**Worse damage costs availability.** However many disks are emptied, no answer is wrong: a group that has lost its majority waits. [Damaged rows](../../docs/operations.md#when-rows-are-damaged) count only for their own keys,
so every disk may have some. A key with no sound copy gives an error, and is never absent or an older version. A flipped bit in a log or a checkpoint is [repaired](../../docs/internals/disk-format.md#the-log), and does not count.

**No read or commit depends on a clock.** A clock that jumps or runs fast does not shorten the retention time either, except by under 3 s at a failover of the oracle.
Expiry, holds, erasure and a recovery's period in doubt are about real time, and their pages say which wrong clocks they survive. TLS needs clocks within the certificates' dates.

## The restart rule

A node can't tell whether its disk is an old copy. So after every start its replicas are *unproven*: they take part, but can't stand in for a missing replica until they have caught up.
A replica that started with no data is called *emptied* until then.

That would stop a bucket whenever one node restarts while another is dead. So the two live replicas of three *bench* the dead one: they agree that every commit needs them both, and may then restart freely.
They do so 3 s after its process has ended, or after 15 s of silence. A node that is stopped cleanly before then stays up to 5 s to get the bench agreed. The bench ends as soon as the absent node is heard again, or is replaced. The [architecture](../../docs/internals/architecture.md#quorums) has the exact rule.

| three replicas A, B and C | the bucket |
|---|---|
| A is down | serves. After 33 s, or an hour if [its zone is down](../../docs/internals/placement.md), another node takes A's place, if there is one. |
| A is benched, B goes down, and A returns | **waits for B.** If B is lost for good, it waits for `lhstore node trust --all --lost B`. |
| A is down, and B crashes before A is benched, as when both lose power | **waits for A.** `status` and the client's error say so. If A is lost for good, it waits for `lhstore node trust B`. |
| B restarts, and A goes down while B catches up | serves once B has caught up from C. It **waits for A** if B was up for only a moment, or still needs a snapshot. |
| A returns empty, and B restarts before A is refilled | serves, if the control group does. If A, B and C are the control group too, as in a cluster of three or four nodes, or with three control nodes, it **waits for `lhstore node trust`** on those that restarted. |
| A's and B's disks are both lost or emptied before either was replaced | **has lost its majority, and waits.** `status` says so. [Recovery](../../docs/recovery.md) gives up what only they held. |
| A and B both return with old disks | is beyond the promise. C's commits survive, but those that only A and B held are lost unnoticed. |

Three things defeat the rule:

- `node trust` or `--trust-disk` on a disk that is in fact old.
- A node that returns with its disk after `--lost` has named it.
- A virtual machine that is rolled back together with its memory, so that the process never restarts.

### Old copies that can't be told

Each of these can serve stale reads and lose commits, if it starts while the present members are out of its reach.

| one old copy | why nothing can tell |
|---|---|
| From when a cluster with `--replicas 1` or `2` had fewer than three voters in its control group: it was founded on one or two nodes, or recovered. | It is the same disk as that of a cluster which never grew, and must restart unaided. |
| Of a bucket's present or former replica, while the cluster has `--replicas 1` or `2`. | One disk is no minority of such a bucket. |

## Checking them

`lhstore chaos` loads five nodes through the public client, with tiny buckets and a 5 s retention time. Meanwhile it kills, pauses, restarts, adds, drains and destroys nodes, cuts the network,
wipes disks, restores old copies, flips bits, and kills workers in mid-commit.

It fails on a wrong answer, on a node that stops or sets its disk aside by itself, and if a restart beside a dead node needs an operator. Two minutes after the faults end, the cluster must be healthy, have no old lock, and pass `verify`.
[Testing](../../docs/internals/testing.md#the-checker) says what its checker can't see.
