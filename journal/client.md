# The client: one state machine, and how it reaches its threads

## The problem

The client's commit logic has to run in the simulator, give users blocking calls, send few frames, and let thousands of
stores share a JVM. So routing, timestamps, commits and reruns are one single-threaded engine with no clock or socket.
A user's thread buffers writes itself and crosses to the engine once for each read and once for the commit.

All figures here are from a shared 32-core machine at a load of 40 to 85. They show causes, not capacity.

## When to take the start timestamp

Taking it at the first read saves a thread crossing, and `transact` does that. For `begin()` and `snapshot()` it would
be a trap: a caller who opens a snapshot, commits something, and then reads, would see that commit. They take it at once.

## Telling a slow node from a dead one

A node may rightly hold a request for a second, behind a lock or a turn, and a paused leader must be left within a few
hundred milliseconds. A timeout on the request can't do both. So silence is measured for each node: after 150 ms with
answers owed the client pings it, and after 400 ms with no frame at all it tries another replica. Two corrections:

- A pause of the client itself makes every node look silent. A late sweep is now credited to the nodes.
- On a slow link an 8 MiB value looks like silence too, and copies sent to other replicas would share that link. Parts
  of a frame now count as signs of life, and a request gets time for its size. This came from reading, not from a run.

The opposite case was real: a small node drops answers when too many large ones are queued, and `getAll` of thirty 8 MiB
values took 9 s, waiting out the 2.5 s after which a request counts as lost. Reads that are left over once large answers
stop coming are now asked for again one at a time, and it takes about 4 s.

## Pages that never came

The first full scan of 1.2 million keys failed at its deadline. Sixteen pages of 16,384 keys were queued on the nodes;
some took over the node's 1 s limit, were answered with RETRY, and were asked for again, the finished work being dropped
each time. Pages are now 256 keys at first and 4,096 after that, and a page that is sent back shrinks to a quarter. With
that and a faster scan in the storage layer, listing a million columns went from 8.3 s to 1.2 s, its first column from
80 ms to 4 ms, and the full scan takes 1.9 s.

## One event loop is not enough

Under `bench crawl` the engine's thread used about 19 µs a transaction, and 23 to 30 µs against stand-in nodes that
answer at once. A third of it is the codec and the sockets, a tenth is waking virtual threads, and the hottest of the
rest are first touches of objects that another core wrote. That is 35,000 to 50,000 transactions a second for one
thread, against a goal of 100,000.

Moving the codec to other threads would gain a third at best and add two crossings to every round trip, so it was not
built. Instead a store opens further engines, up to four, while its threads are over 65% busy, and gives them up when
they are not: a store that one thread can carry still sends one frame to a node.

Against five stand-in nodes, one store with 4,000 crawl-shaped transactions at once opened all four engines and did
109,000 to 131,000 a second (four carrier threads, machine at load 50). Two earlier runs with 2,048 at once, at a load
of 57 to 86, gave only 22,000 to 47,500. No real cluster has been driven that fast by one store.

## Pacing frames

An engine with more than 16 calls in progress waits 5 µs for each further one between flushes, 0.5 ms at most, unless
the holder of a turn has something to send. The reason is the nodes' cost for each turn of their loop.

**The measurement did not decide it.** `bench crawl --rate 8000`, server CPU for each commit, two rounds:

| longest gap | µs |
|---|---|
| none | 500, 489 |
| 0.5 ms | 648, 661 |
| 1 ms | 491, 578 |

The median latency was about 30 ms in five of the six runs, from waiting for cores, which batches far more than the gap
does. The gap needs measuring on a quiet machine; it is one constant in `Driver`.

## Many stores

Stores share eight event loops, connect when first needed, and close a connection after an idle minute. Every periodic
job stops when it has nothing to do. A thousand stores with five connections each took 37 KiB of heap a store, the
stand-in's ends included, and 0.5% of a core while idle. Two thousand ran the test process out of file descriptors,
which showed a bug: Netty reports a socket that it could not create on its global thread, not on the channel's loop.

## The rules in detail, at 0.5.0

A Java store uses up to four network threads. It tries another replica when a connection breaks, or when a node has answered neither requests nor pings for 400 ms.
If all its answers come late, it allows every node twice that lateness on top, up to 3 s.

- A store with large, slow commits opens a second connection to the node, so that the renewals of its locks don't wait behind its values.
- A page of a scan gets up to 16 times the timeout while answers are still arriving. For its first 2.5 s, only those from its own node count.
- Neither client repeats a request that is still being sent (in Java, one of 4 KiB or more) while the link carries data, unless three quarters of its time are gone and it would arrive too late.
  Only Linux tells how much has arrived. Elsewhere, Python counts what has left the event loop's buffer.

**Large commits.** A store sends commits of 1 MiB or more in order, up to 24 MiB at a time or one alone, counting 320 bytes more for each key. Unless it only deletes, such a commit then waits for
room at a node, oldest first, before it sends its values. A writer that dies holds its room for up to 3 s. These waits are part of the timeout.

| if | then |
|---|---|
| Your server reloads classes | Close every store. The client's threads end with the last one, and its class loader can go. |
| Name servers are slow or down | A new connection waits 0.25 s for them, and then uses the addresses that the name last had. Nodes and the Python client do the same. |
