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

It costs a timestamp, a round of rechecks and one more lock. The receipt itself is rechecked only if a key is suspect, since a copy that has committed has changed the written keys too.

**A wrong guess.** We meant to answer 409 for any recheck that fails. But a recheck gives way to an older lock, which may roll back, and believes a commit that is not durable yet. Another copy could commit after such a 409, or a 200 be lost. So a failed recheck is only a suspicion, which a read at the new start settles. Nothing commits without a clean recheck.

## Callers' rights

The gateway could judge rights itself, but that would be a second implementation, and would hear late of revocations. Instead it has a store for each certificate, whose connections begin by naming that certificate. The node then limits them as it does a link agent's workers.
An embedded link agent would not do, since a store goes round an agent that is slow, with its own rights.

## Scans

A page that waited for its 1,000 keys could pass 40 TB for a rare prefix. So it scans stretches of positions that grow fourfold from a millionth, begins none after half a second, and may come back empty.

## Speed

Transfers between 2 of 100,000 accounts, 128 at once, in runs of 6 s, alternately through the Java client and through one gateway. Three nodes, the gateway and the load shared 4 cores of a crowded machine, so only the CPU's shares say much.

| | commits a second | CPU for each: nodes | gateway | client |
|---|--:|--:|--:|--:|
| Java | 8,195; 7,022; 15,888; 11,437 | 127–202 µs | | 42–74 µs |
| The first gateway | 4,488; 2,216; 7,300; 6,597 | 248–460 µs | 145–220 µs | 51–84 µs |
| Without the receipt's recheck, and with pooled buffers for JSON | 2,512; 3,658; 3,493; 6,591 | 307–612 µs | 155–311 µs | 55–67 µs |
| The same with the serial collector | 2,723; 3,460; 2,780; 7,846 | 219–537 µs | 139–274 µs | 52–71 µs |

The aim was half of Java's rate. The twelve runs had 17% to 69% of the Java run before them, and the median was 48%. So it is about there, and not shown.
The two changes save one request of a commit, and the buffers that each request's new thread had made. The noise hides any gain, and the collector was left alone.
The largest gap remains: the nodes work twice as much, for the second start, the rechecks and the third lock. Only a prewrite that checks from the caller's snapshot would close it. The gateway's own profile is flat.

With 200,000 keys of 100 bytes, a Python program scanned 23,000 to 48,000 keys a second in pages of 1,000, and 124,000 to 169,000 in pages of 10,000.

## What a model tester tried

`examples/node/under-faults` ran twice, for 90 and 120 s. In all, 24 gateways and 12 nodes were killed, and the second file split into 5 buckets. Every balance was right after 11,492 transfers, of which 10 had been committed by a copy whose answer was lost.

These held, in single runs on real processes: a repeated commit after a rewind, past a retention of 2 s and after a recovery; limited certificates with tables, a combiner's queue and others' page tokens; 40 certificates at once;
a client that sends `on_behalf_of` itself, for more rights or to outlast its revocation; nodes of 0.6.0; pipelining, chunks, `Expect`, `HEAD` and bodies that break off.
Three did not: [a table of the same name](bugs/gateway-takes-new-table-for-old.md), [reserved rows](bugs/gateway-deletes-reserved-rows.md) and [large answers](bugs/gateway-answers-exhaust-heap.md).
A caller that closes its sending side right after a request may get no answer.
