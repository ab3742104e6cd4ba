# Inside the clients: details

Passages that [the manual's page](../../docs/internals/client-internals.md) leaves out or says more briefly, as of `30fd3a53`.

## Slow nodes and links

A Java store uses up to four network threads. It tries another replica when a connection breaks, or when a node has answered neither requests nor pings for 400 ms.
If all its answers come late, it allows every node twice that lateness on top, up to 3 s.

- A store with large, slow commits opens a second connection to the node, so that the renewals of its locks don't wait behind its values.
- A page of a scan gets up to 16 times the timeout while answers are still arriving. For its first 2.5 s, only those from its own node count.
- Neither client repeats a request that is still being sent (in Java, one of 4 KiB or more) while the link carries data, unless three quarters of its time are gone and it would arrive too late.
  Only Linux tells how much has arrived. Elsewhere, Python counts what has left the event loop's buffer.

## Turns

| case | what happens |
|---|---|
| The holder dies or is paused | Its turns pass on after 1 s. |
| A run takes three times as long as all earlier runs together | It may hang, so its turns pass on 1 s later. |
| A transaction has run for 1 s in all, and meets a conflict | It takes turns on all the keys that it wrote, if those are at most 1,024 and have at most 64 KiB. That size grows fourfold with each further conflict, so 1 MiB of hot keys takes four runs. Until then it takes turns only where it has met others. |
| It needs several turns | It holds none while it queues behind an older transaction. While it waits for a younger holder, it keeps the others for 1 s, and twice as long at each further try. |

When turns take over 50 ms, and an eighth of a store's transactions wait for one, the store delays its new transactions. The row commits as many as before, with a shorter queue.

## Overload

When work keeps waiting in a node for over 15 ms, it *rations* the names that ask the most, and says so in its frames. Their stores then ask it for *permits*, and it gives as many as keep that wait near 3 ms. A node that gives more than its part aims lower, and one that gives less aims higher.
A permit serves one transaction after another for 0.4 s. A ration ends half a second after the last wait.

A transaction needs a permit of the busiest rationing node that has its first keys, and waits for it before it takes a snapshot. One that meets such a node only later goes to the front.
Each read of a snapshot needs a permit. Reruns need none. Java clients of 0.4.0 are told a delay instead. Python's transactions wait at their coordinator.

A store's network threads each start at most 64 transactions in a turn. Otherwise it goes only by what nodes tell it: its own pauses, its distance and its calls to a bucket that is down slow nothing else.

**Large commits.** A store sends commits of 1 MiB or more in order, up to 24 MiB at a time or one alone, counting 320 bytes more for each key. Unless it only deletes, such a commit then waits for
room at a node, oldest first, before it sends its values. A writer that dies holds its room for up to 3 s. These waits are part of the timeout.

What a node [refuses](../../docs/internals/architecture.md#admission) in spite of all this, the store sends again.

## Choosing a coordinator

- The cluster has at most six nodes, and the node that last answered has at least 128 clients.
- The store has at most 16 transactions in progress, besides those that wait for a turn, or a node is [overloaded](../../docs/internals/client-internals.md#overload). With more, its own requests share frames.
- It is the transaction's first attempt. For the first read: it is a `get` or `getAll` of at most 64 keys.
- For the commit: it writes one of the first 64 keys that it got, at most 64 keys and 256 KiB in all, and nobody was queueing for a key that it read.

If the node gives no clear answer within a second, the store takes the steps itself. A commit that was handed over fails for certain only on its primary's word. So if
that one bucket is lost between the read and the commit, the outcome is unknown, half a second after the timeout.

Python always uses a coordinator. It picks a node at random, and again about once a minute. It moves to the next when the connection breaks, when the node is overloaded or can't get an answer,
or after 1.5 s of silence. Of a host name's addresses, the one that failed last is tried last. While name servers are slow, it keeps to the nodes whose names it has found.
