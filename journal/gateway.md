# A gateway that keeps no state

## The problem

A model that tried 0.6.0 as a demanding user found no way in for Go, Node.js or the shell. Its own client of 59 lines left out TLS, failover and unknown outcomes, which are the dangerous parts.
So a gateway must do those. Any gateway must take any request, any may be killed, and a commit that is sent twice must take effect once.

## How a commit is tied to its reads

The options were weighed by reading the protocol. Only the last was built.

| option | why not |
|---|---|
| Keep the transaction open in the gateway. | That is state: the caller must find the same gateway, and loses the transaction with it. |
| Commit at the snapshot's own start, as Python's client does through a coordinator. | It is the cheapest, and copies already agree. But a leader knows a lock by its start alone. A caller that sends other writes with the same snapshot, as after a 409, would be acknowledged on the first commit's locks, and its rollback would remove them. A library can forbid that, and HTTP can't. |
| The same, with the leader comparing primaries, and a primary that is named after the writes. | It changes the commit path for a side door, and rollbacks would have to name primaries too. |
| A new transaction that checks for changes since the snapshot. | At most once, since a copy meets the first one's writes. But it then says "conflict" of a commit that succeeded, and the caller does the work again. |
| The same with a receipt in an ordinary row | Somebody must delete the receipts, and a limited certificate must be allowed to write them. |
| **The same, with a receipt that is a deletion of a reserved key** | |

The reserved keys are those that stand in for long primaries. No scan or feed shows them, every certificate may write its own, and clean-up removes their deletions after the retention time. By then the snapshot is too old as well, so no copy can miss a receipt that is gone.
A receipt has 64 bits of a SHA-256. It is mistaken only if another reserved key with the same bits was written since the snapshot: under one in 10¹¹ even with 10⁸ such commits.

It costs a timestamp, a round of rechecks and one more lock.

**A wrong guess.** We meant to answer 409 for any recheck that fails. But a recheck gives way to an older lock, which may roll back, and believes a commit that is not durable yet. Another copy could commit after such a 409, or a 200 be lost. So a failed recheck is only a suspicion, which a read at the new start settles. Nothing commits without a clean recheck.

## Callers' rights

The gateway could judge rights itself, but that would be a second implementation, and would hear late of revocations. Instead it has a store for each certificate, whose connections begin by naming that certificate. The node then limits them as it does a link agent's workers.
An embedded link agent would not do, since a store goes round an agent that is slow, with its own rights.

## Scans

A page that waited for its 1,000 keys could pass 40 TB for a rare prefix. So it scans stretches of positions that grow fourfold from a millionth, begins none after half a second, and may come back empty.
