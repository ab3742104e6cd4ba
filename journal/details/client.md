# The Java client: details

Passages that [the manual's page](../../docs/client.md) leaves out or says more briefly, as of `30fd3a53`.

The client needs Java 17, and its API is the package `io.lhstore.client`. Put `client/target/lhstore-client-all.jar` on the class path, or
[use Maven](operations.md#the-client-in-a-maven-project). From Java 24 on, `--enable-native-access=ALL-UNNAMED` silences the JVM's warning about its native code.

- **Give it a few addresses,** or a name that has several. It finds the other nodes while it is in use, and rides out elections, splits, moves and dead nodes.
  If you replace all nodes, keep one of its addresses valid. If they come to lead to another cluster, calls fail with `RefusedException`.

## Calls

| call | does |
|---|---|
| `store.transact(fn)` | Runs `fn` and commits. After a conflict it runs `fn` again on a new snapshot, so `fn` should have no other effects. If `fn` throws, nothing is written. |
| `store.transactAsync(fn)` | The same on a virtual thread (before Java 21, on a shared pool of 256 threads). |
| `store.begin()` | A transaction that you `commit()` or `close()` yourself. Conflicts are yours to handle. |
| `transact(isolation, fn)`, `begin(isolation)` | With `Isolation.SERIALIZABLE`, the commit also [checks what was read](../../docs/client.md#write-skew). |
| `store.snapshot()` | A read-only view that holds every commit acknowledged before the call. |
| `store.snapshotAt(t)` | The view of all commits with a timestamp below `t`. To see the commit `c`, ask for `c + 1`. |
| `list(row, columnPrefix)` | A row's columns in unsigned byte order, fetched page by page as the stream is consumed. A third argument, a whole column, starts after that. |
| `list(row, columns)` | A [range](../../docs/client.md#listings) of them, forwards or backwards. |
| `scan()` | Every key once, rows in hash order. It reads at most 16 pages ahead. |
| `scan(scan)` | `Scan.all()`, narrowed by `part(i, n)`, `rowPrefix`, `columnPrefix` and `after(key)`, as [the command's options](../../docs/commands.md#scans-in-parts-and-holds) do. With `skipUnavailable(gaps)` it goes on without buckets that have no quorum. |
| `changes(since, scan)` | The keys that were [written or deleted](../../docs/changes.md) since an earlier snapshot's `cursor()` or timestamp, in a scan's order. |
| `store.outcome(handle)` | Settles an [unknown outcome](../../docs/client.md#unknown-outcomes). |
| `store.statistics()` | The image, and counts of forwards, retries, conflicts and waits. |
| `store.feed(name)` | A reader of a [feed](../../docs/feeds.md). |
| `store.admin()` | What the [commands](../../docs/commands.md) for operators do, with `holds()`, `backups()`, `sweeps()` and `feeds()`. |

Consume a stream before its snapshot closes. Close every snapshot and transaction: an open one keeps old versions from being cleaned up.

## Listings

Begin with `Columns.all()` or `startingWith`. `from` includes its column, and `after` and `to` leave theirs out. `from` is the lower bound in both directions.
A listing with a `limit` is sent at once, so those that you open together are fetched in parallel. [Queues and indexes](../../docs/ordered-work.md) are built on this.

## Errors

All are unchecked and extend `StoreException`. If a node had no room for the work, `reason()` names [what was short](../../docs/monitoring.md#refusals).

| error | committed? | what to do |
|---|---|---|
| `UnavailableException` | No | The deadline passed, or the store had to [start anew](client.md#inside-your-application). The message has the node's reason, such as a full disk. |
| `RefusedException` | No | The request is invalid, or the certificate [may not send it](../../docs/security.md#limit-a-client-to-its-rows) or has been revoked. |
| `CommitUnknownException` | Perhaps | Ask `store.outcome(e.handle())`. |

## Unknown outcomes

Don't read the keys instead: the commit may still be on its way, and only `outcome` stops it.

The handle is plain text, so you can save it or pass it to another process. Use it within the retention time: once the record is cleaned up, `outcome` throws
`SnapshotTooOldException`. A damaged handle gives `IllegalArgumentException`, and so does one from another cluster. That includes the cluster that this one was
restored from, where you do have to read the keys, and a [recovered](../../docs/recovery.md) cluster if the nodes that you ask have not heard of the recovery.

## Inside your application

| if | then |
|---|---|
| Your heap is full for a moment, or any other `Error` strikes a network thread | The calls on that thread end with `UnavailableException`, and commits that had begun with `CommitUnknownException`. Open snapshots and transactions become too old. The next call starts anew, and observers' workers go on. |
| A call itself throws an `OutOfMemoryError` | It has committed nothing. If the heap stays full until a commit's deadline, its `CommitUnknownException` has an empty handle. |
| Your server reloads classes | Close every store. The client's threads end with the last one, and its class loader can go. |
| Name servers are slow or down | A new connection waits 0.25 s for them, and then uses the addresses that the name last had. Nodes and the Python client do the same. |

## Write skew

- Readers of one key don't conflict with each other, and a transaction that writes nothing never fails. After its third conflict over what it read, `transact` takes a [turn](../../docs/client.md#hot-rows) that holds off
  the writers of that key or listed row.
- It costs one more round trip, unless it writes all that it read. It may read up to 100,000 keys and listings.
- `scan` and `changes` can't be checked, and throw `RefusedException`.

Read through the transaction. Its snapshot is taken at its first read, `timestamp()` or commit, and what you read elsewhere before that is not protected.

## Hot rows

- Use `transact` for contended keys. A transaction from `begin()` takes no turns, and is refused while the key has a queue.

Reading needs no care. Once a crowd gets one key over 4,000 times a second, up to 64 nodes [share those reads](../../docs/internals/commit.md#a-key-that-everybody-reads), which then take a few milliseconds longer.
Listings of a row are served by its leader alone.

For a counter that is written more often than turns allow, use `io.lhstore.client.recipes.Counter`. Each addition writes a column of its own, so additions never conflict.
About one in a thousand also starts a background transaction that merges the columns. A read sums the row, and is slower the more additions there were within the retention time.

## Limits and settings

| limit | |
|---|---|
| reserved rows | those of 16 bytes that begin with `ff 6c 68 70 72 69 6d ff`, and the row `ff 6c 68 6e 6f 74 65 ff`. A `put` of one gets `IllegalArgumentException`. |
| age of a snapshot | the cluster's retention time (60 s by default); up to 6 hours while it is open, unless its client is [paused or cut off for 10 s](../../docs/promises.md) |

| `Store.builder()` | default | |
|---|---|---|
| `timeout(Duration)` | 30 s | The deadline of each call, and how long `transact` keeps rerunning. A scan [gets longer](../../docs/internals/client-internals.md#slow-nodes-and-links) on a slow link. |
| `tls(Path)` | none | The `client` or `admin` folder that `lhstore certs` made. |
| `name(String)`, `priority(Priority)`, `onSlow(Duration, listener)` | the main class, `NORMAL`, none | See [sharing a cluster](../../docs/sharing.md). |
| `maxTransactions(int)` | 4,096 | Calls of `transact` in progress, and as many runs of observers. Up to 200,000 more wait before they take a snapshot; the rest get `UnavailableException`. |
| `executor(Executor)` | virtual threads, and platform threads for observers | Runs `transactAsync` and observers' functions. With 200,000 more than `maxTransactions` unfinished, further asynchronous calls fail with `UnavailableException`. |

## Overload

An overloaded node makes new transactions wait before they take a snapshot. They cost nothing there and meet no conflicts, so the cluster goes on committing at
[most of its peak rate](../../docs/performance.md). Transactions that need only other nodes don't wait, unless the waiting ones have used up `maxTransactions`.

A wait that takes three quarters of the timeout ends in an `UnavailableException` that names the node. If late work is worth nothing to you, set a shorter `timeout`:
the backlog then clears sooner. Commits of 1 MiB or more also wait for each other, and smaller ones pass them. [The mechanisms](../../docs/internals/client-internals.md#overload).

## Direct or coordinated

A store normally sends each request straight to its bucket's leader. In a small cluster with many clients, it hands small transactions to one node instead,
the *coordinator*, which saves a quarter of the servers' CPU. It [chooses by itself](../../docs/internals/client-internals.md#choosing-a-coordinator).
[One commit](../../docs/internals/commit.md#what-it-costs) counts the round trips, and [performance](../../docs/performance.md) has the times.

## Testing your own crashes

`io.lhstore.client.testing.Crashes.dieAt(tx, stage)` commits as far as the stage and then acts dead, with no clean-up
and no renewal. Whoever next meets its locks settles them.

| stage | readers then see |
|---|---|
| `SOME_LOCKS`, `ALL_LOCKS` | nothing of it, once its locks have expired |

`Crashes.stallAtLocks(tx, stall)` is a slow owner that stays alive: it holds and renews its locks while `stall` runs.
