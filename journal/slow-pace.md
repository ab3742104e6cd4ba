# Slow disks and links: waits that grow with them

## The problem

With syncs of 280 ms, [no election ended](bugs/slow-disks-never-elect.md). Every timeout was a fixed time that assumed a fast disk and a short link.
Slowness should make commits slow and nothing more, and a fast cluster's failover must not pay for that.

## The decision

There are two kinds of wait. One is for the next message of a stream: a heartbeat, a report, a lock's renewal. A steady delay leaves no gap in a stream, so these stay as
they are, and with them the time to notice a dead leader or a dead client. The other is for an answer. It gets an *allowance*, from `Pace`:

- A node times its log's batches, and says so in its beats. Beats also echo each other's clocks, which times the link with no frame of its own.
- A link's allowance is twice its round trip, and a disk's is four times its batch. The first 100 ms of each are left out, so a fast cluster has none.
- One prompt batch ends a disk's allowance. A hang counts only up to the time at which it was called a stall.

| what failed | now |
|---|---|
| A candidate's timer overtook its own sync, and rivals began before they heard of it. | A pre-vote waits for no disk. Whoever grants one, or enters a term, leaves that campaign one allowance. Rivals' turns are spread over the round trip. |
| A leader took slow followers for silent, and a slow disk for a hung one. | Both get the allowance. |
| Each ceiling of the oracle was in the past when it was committed. | It is further ahead by what the last ones took. That stretch is logged as a skip, so a successor of any release keeps enough history. |
| A request was sent back after a second, and its confirmation round or order began anew. | It is held for longer. A bucket's write is not, since its retry joins it. |
| A move got another target after 30 s, for ever. Snapshots were given up at either end. | They get the allowances of their nodes. |
| A sweep's lease of 4 s was over before it was committed. | It grows by the slowest node's allowance. |
| Pledges for `init` came in bursts, and were never all fresh at once. | A pledge that is already durable is repeated at once. |

Locks, read leases and the client needed no change. Renewals are a stream, leases are measured in timestamps, and any copy's answer ends a call.

## What it gives

Simulated seconds, one run each, on five nodes with default settings. A batch takes two syncs, and varies by half.

| on all nodes | `init` | a commit of two buckets, and a read of it | until all groups serve after a crash | a drain |
|---|---|---|---|---|
| syncs of 280 ms | 4 | 4 | 7 to 8 | 20 |
| syncs of 1 s | 12 | 12 to 15 | 18 to 44 | 122 |
| syncs of 2 s | 19 | 27 to 34 | 44 to 91 | 190 |
| round trips of 1 s (four nodes) | 4 | 9 to 11 | 4 | 13 |

On three real nodes, with one stopped under load, a minute gave 195 commits with syncs of 280 ms and 60 with syncs of 1 s. None failed, and the longest took 7 and 18 s.

## What was tried

- **Backing off** after each failed term needs no measurement. It was not built, since it mends only elections: the leader's test of its quorum, moves and the rest would each need their own.
- **Asking for votes while the own vote is synced** saves a step. The simulator rightly insists that no vote is sent before it is durable, and the pre-vote does as well as a notice.
- **Spreading rivals over one to three whole allowances** elected leaders, but took 56 s after a power loss with syncs of 1 s. Only the round trip needs spreading.
- **Twice the batch** was the first guess for a disk. A follower's answers are two batches apart on average, not at worst, so leaders kept stepping down: 7 of 300 slow seeds had a group that never served.
- **Excusing every slow disk** let one slow node among fast ones be handed leaders again. It now counts as stuck unless most are as slow.
- **Waiting patiently on every slow link** failed three cases of `LinkFaultsTest`, where going round is far quicker.
- **Fixing the rest after a hand-over when it began** kept groups waiting for a minute after the disks had recovered. It is now worked out when it is asked.

## Limits

- A disk that suddenly takes over about 0.7 s for a batch still costs one election, since it looks hung until the first batch ends. Leaders are then handed back, which takes five writes in a row.
- Callers' deadlines do not grow. With syncs of 1 s a change of leader can outlast the default of 30 s, and with 2 s a commit can.
- Beyond 10 s for a batch or a round trip, allowances grow no more.
- A node of 0.4.0 tells no pace and allows for none.
- Restores and observers ran only among the slow seeds, where they need not end before the slowness does. Recoveries and backups were not tried.

## The rules in detail, at 0.5.0

Beats also time each link, and tell how long a batch of each node's log takes. Beyond 100 ms, whatever waits for an answer waits longer in proportion:
votes, hand-overs, snapshots, forwards, orders, moves, the oracle's ceiling and a sweep's lease. The heir's wait for its leader's next heartbeat does not grow, so a dead one is noticed as soon as ever.
A disk that is far slower than most counts as stuck, and a link that is far slower than another is gone round. With syncs of a second or more, clients need a longer timeout to sit out a change of leader.
