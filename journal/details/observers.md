# Observers: details

Passages that [the manual's page](../../docs/observers.md) leaves out or says more briefly, as of `30fd3a53`.

| call | does |
|---|---|
| `define(name, columnPrefix)` | From its return on, every put or delete of a column that starts with the prefix notifies the observer, whichever client makes it. Keys that exist already are not notified until you run [`observers backfill NAME`](../../docs/sweeps.md). |
| `define(name)` | An observer that only triggers notify. |
| `drop(name)` | Removes it, with its pending notifications. |
| `run(name, concurrency, function)` | Works on its notifications until closed. Any number of processes may do so at once. |
| `run(name, concurrency, deadline, function)` | The same with another [deadline](../../docs/observers.md#when-a-function-fails) for each run than two minutes. |
| `tx.trigger(name, key)` | Notifies the observer of a key without writing it. Triggers never conflict. Each counts as one write towards a transaction's limits. An undefined name refuses the commit, unless the key is a whole queue of a [combiner](../../docs/observers.md#combiner) of that name. |
| `backlog(name)`, `status()` | What is pending. Each asks every bucket once. |
| `workers(name)` | How many were heard from in the last 3 s. Unlike `status()`, it waits until a new leader of the control group has listened that long. |
| `awaitIdle(timeout)` | Returns once nothing is pending for any observer, counting the locks of writers that have died. Throws `UnavailableException` at the timeout. |

Under TLS, defining or dropping an observer takes the admin certificate. Repeating an existing definition does not, so workers can call `define` when they start. Both calls need the control group.
A name is 1 to 100 ASCII letters, digits or signs, a prefix has at most 256 bytes, and a cluster has at most 64 observers.

## What is promised

- **None is lost.** For each change, at least one run that sees it commits. That holds through crashes, splits and moves, and when
  the writer dies in the middle of its commit.
- **None is handled twice.** For one notification, at most one run commits, so a run may count or append.
- **A change during a run leads to another run.** Now and then, so does one that the run already saw, if its writer had not finished.

The function may be called more often than it commits: after a conflict, or when a worker that was taken for dead comes back. So it should
change nothing but its transaction. Runs for different keys are ordinary concurrent transactions, in no particular order. An observer that writes a column which
it observes notifies itself, and never comes to rest unless it stops writing.

## When a function fails

If the function throws, or its transaction fails, the key is tried again after 0.1 s, and twice as long after each further failure, up to 30 s. Other keys go on.
If a worker dies, its keys go to others after about 2.5 s.

A run that passes its deadline has failed too. Its thread is interrupted, and its transaction is rolled back unless its commit has begun. A function that ignores the interrupt
costs only its thread. Once two threads hang on one key, the worker waits three deadlines before it tries that key again, and about four times as long for each further one.

Each run has a platform thread, and a worker at most 4,096, unless the `Store` has an [executor](../../docs/client.md#limits-and-settings).

## Watching them

`AGE` is that of the oldest pending change. An observer is *behind* when that is over two minutes, whether workers are too few or one key is stuck. `status --check` then fails,
unless you allow more with `--observer-lag 1h`. The console and the [metrics](../../docs/monitoring.md#metrics) have the same figures.

The list of failing keys starts afresh when a bucket gets a new leader. A backlog too large for memory goes to disk, where its [figures are less exact](../../docs/internals/jobs.md#observers).

## Combiner

- A number is stored as decimal text, and 0 as no value. While it is beyond a `long`, `get` throws `ArithmeticException`.
- The queues are rows named `combiner:NAME:N`. There are 4, or up to 4,096 if you tell the constructor. Each is folded by one transaction at a time, so give a large cluster about one for each node.
- A fold has up to 5,000 keys, and is halved if it breaks a transaction's limit.
- A listener that throws holds up the additions in its fold. While two folds of a queue have each run for over 5 s, the worker fails that queue's others, to leave room for the rest.
- While the combiner's observer is dropped, additions are refused. Queued ones are folded once it is defined again, and also after a restore. Imported ones wait for [`import --finish`](../../docs/commands.md#export-and-import).
