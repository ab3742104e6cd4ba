# A client after an Error: replace the engine

**The problem.** The client shares a heap with its application, so an `OutOfMemoryError` can strike between any two of its lines. One second of that
[hung calls for good](bugs/full-heap-hangs-calls.md). Each call must end by its deadline with a true outcome, the store must work afterwards, and a commit must cost no more.

| option | verdict |
|---|---|
| Catch the error and carry on | Not built. The engine's maps, counts and timers are then half changed, and so are Netty's: after a real shortage we saw it release one buffer twice. |
| A timed wait in each caller | Not built. It sets a timer for each call on a virtual thread, and mends nothing: a stranded commit would renew its locks for ever. |
| A soft reference as a sign of a shortage | Not built. It would show even errors that were swallowed, but it is also cleared when nothing has failed, and open snapshots would be lost for that. |
| Give up the thread and its engines | Chosen. To the cluster that is a client that died, which the protocol and the simulator already cover. |

**How.** A `Session` is the life of one engine, and a `Lane` opens a new one when its last is lost. Transactions belong to a session, and administration to a lane.

- A loop fails on an `Error` that leaves a step, reaches a socket's handler or comes back as a call's failure, and when a caller can't queue an event.
- Futures swallow what their stages throw. So the loop also fails if a transaction's call is a second past its deadline. That is counted in looks of the thread, so that a pause does not use it up.
- Calls are linked into a list through themselves, by the engine's thread. Waiting and waking need no memory, so blocked callers are freed while the heap is still full.
- A commit with a handle is unknown. One without has sent nothing. The caller tries to make that exception until its deadline, and then throws a ready one that has no handle.
- The rest of the clean-up waits until 1 MiB is free, since it runs code for the first time.

**Cost.** One object now stands for a call's future and its two lambdas. With 64 virtual threads on two cores, calls that the engine answers at once, in four alternating runs:

| | bytes allocated for a call | CPU for a call |
|---|---|---|
| before | 177 to 196 | 1.0 to 1.6 µs |
| after | 145 to 147 | 0.7 to 1.3 µs |

Whole commits to one node took 23 to 48 µs of the client's CPU before, and 31 to 45 µs after, in seven runs each. The best runs were of the old client. The machine was crowded, and a store moved
between one network thread and two, so these settle nothing.

**Wrong guesses.** The first test filled the heap under the serial collector, and the old client passed it. Two hangs of the new client turned out to be the test's own
main thread, which died of an `OutOfMemoryError` in its wait. An `Error` in a socket's handler at first only closed that socket, until the buffer that was released twice.
