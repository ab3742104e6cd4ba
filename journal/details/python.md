# The Python client: details

Passages that [the manual's page](../../docs/python.md) leaves out or says more briefly, as of `30fd3a53`.

The package `lhstore` needs Python 3.11. It is typed, pure Python on `protobuf`, `lz4`, `xxhash` and `google-crc32c`, and shares its data with the [Java client](../../docs/client.md).

```sh
pip install ./python                                        # in a checkout
pip install 'git+URL#subdirectory=python'                   # with this repository's URL
pip wheel --no-deps ./python && pip install lhstore-*.whl   # one wheel for every platform
```

- Connect after a `fork`, and after gevent's `monkey.patch_all()`. A finalizer or a signal handler may close a store or a snapshot.
- A store sends everything to one node at a time, which does the work for it. It [may pick any](../../docs/internals/client-internals.md#choosing-a-coordinator), so it must be able to reach all their advertised addresses.

## Calls

| call | does |
|---|---|
| `lhstore.connect(addresses, tls=None, timeout=30, link=None, name=None, priority="normal")` | Finds the cluster, as a client with that [name and priority](../../docs/sharing.md). `addresses` is a list, or text with commas. `tls` is the `client` folder from [`lhstore certs`](../../docs/security.md). `timeout` is the seconds that each call may take, and for which `transact` keeps rerunning. `link` is the address of this machine's [link agent](../../docs/link.md), by default `LHSTORE_LINK`. |
| `store.transact(fn)` | Runs `fn(tx)`, commits, and returns its result. After a conflict it runs `fn` again on a new snapshot, so `fn` should have no other effects. If `fn` raises, nothing is written. |
| `store.transact(fn, serializable=True)` | Commits only if [all that it got and listed is unchanged](../../docs/client.md#write-skew). It can't scan. `begin` takes the same option. |
| `store.begin()` | A transaction that you `commit()` yourself. Leaving its `with` block without that drops its writes. Conflicts are yours to handle. |
| `store.snapshot()` | A read-only view that holds every commit acknowledged before the call. |
| `store.snapshot(at=t)` | The view of all commits with a timestamp below `t`. To see a transaction's writes, ask for `tx.commit_timestamp + 1`. |
| `get_all(keys)` | A `dict` from each `(row, column)` tuple, as you gave it, to its value. Absent keys are left out. It reads in parallel, so prefer it to several `get`s. |
| `list(row, prefix="")` | A row's `(column, value)` pairs in byte order, fetched page by page. Narrow it with `start=` or `after=` a column, `stop=` below one, `reverse=True` and `limit=`. The bounds are the same in both directions. |
| `scan(row_prefix="", column_prefix="")` | Each `(row, column, value)` once, in no useful order. The nodes pass over all keys, and send only these. `part=(3, 8)` reads the third of eight parts, and `after=(row, column)` goes on from the last key that a scan gave. |
| `changes(since, row_prefix="", column_prefix="")` | The same for the keys that were [written or deleted](../../docs/changes.md) since an earlier snapshot's cursor or timestamp. A deleted key's value is `None`. `store.feed(name)` reads them from a [position that the cluster keeps](../../docs/feeds.md). |
| `timestamp()`, `cursor()` | The snapshot's timestamp, and the text that a later snapshot's `changes` goes on from. |
| `put(row, column, value)`, `delete(row, column)` | Buffered until the commit. The transaction's own reads see them, and so do listings and scans that begin later. |
| `trigger(observer, row, column)` | Notifies an [observer](../../docs/python.md#observers) of the key at the commit, without writing it. |
| `store.outcome(handle)` | Settles an [unknown outcome](python.md#unknown-outcomes). |

Values are `bytes`. Rows and columns are `bytes`, or `str` for their UTF-8. As with `os.listdir`, names come back in the type that you asked with:
`list` follows its row, and `scan` gives `bytes` if a prefix is `bytes`. In a `str`, bytes that are not UTF-8 become surrogate escapes, which name the same key again.

Close every snapshot and transaction: an open one keeps old versions from being cleaned up. The default is snapshot isolation, which allows
[write skew](../../docs/client.md#write-skew). On [hot rows](../../docs/client.md#hot-rows), `transact` queues for turns together with Java's.

## Observers

```python
def invert(tx, row, column):                       # names come as str
    for target in links_in(tx.get(row, column)):
        tx.put(target, "from:" + row, b"")

store.observers.define("links", "content")         # without a prefix, only triggers notify it
with store.observers.run("links", invert, concurrency=16, deadline=120, serializable=False):
    store.observers.await_idle(300)
```

The other calls are `drop`, `backlog`, `status`, `workers` and `definitions`. Each run has a thread, or under asyncio a task. At the deadline its transaction ends and its task is cancelled,
but a thread goes on until the function returns. Failures show in `status()`, and a worker logs one traceback a second to the logger `lhstore`.

## Recipes

```python
frontier, pages = DueQueue(store, "frontier"), Index(store, "pages")
store.transact(lambda tx: frontier.add(tx, b"example.org/"))

for claim in frontier.claim(10, lease=60):
    page = fetch(claim.item)
    def save(tx):
        frontier.finish(tx, claim)
        tx.put(claim.item, "content", page)
        pages.group("example.org").put(tx, claim.item)
    store.transact(save)
```

## asyncio

`connect`, `snapshot`, `begin` and `run` may be entered with `async with`, or awaited and closed later. Await a new `DueQueue` or `Index` from `lhstore.aio.recipes` too. A store belongs to the event loop that opened it.
If that loop is blocked for 10 s, open snapshots older than the retention time can become too old. After 2.5 s, a worker's keys go to others.

A task that is cancelled while it commits, as by `asyncio.timeout`, may have committed or not, but never in part. The same holds for a `KeyboardInterrupt`.
To know, leave the deadline to the store's `timeout`.

## Errors

| error | committed? | what to do |
|---|---|---|
| `UnavailableError` | No | The timeout passed. The message has the last reason. |
| `LimitError` | No | Make the key, value or transaction smaller. It is also a `ValueError`. |
| `RefusedError` | No | Check the certificates and their rights, and that all nodes are upgraded. |
| `LeaseLostError` | No | Drop the claim: its item has gone to another worker. |
| `UnknownOutcomeError` | Perhaps | Ask `store.outcome(error.handle)`. |

If a node had no room for the work, `error.reason` names [what was short](../../docs/monitoring.md#refusals). Otherwise it is `None`.

## Unknown outcomes

These work [as in Java](../../docs/client.md#unknown-outcomes). The client raises `UnknownOutcomeError` if a commit still has no answer at its timeout, or when it hears of a [recovery](../../docs/recovery.md).

`outcome` gives the commit timestamp, or `None`. The handle is text, for any process with the Python client. After the retention time, `outcome` raises `TooOldError`.

## Speed

One process with asyncio keeps 64 updates in flight. Each reads one of 100,000 counters, adds one, and writes it. Three nodes, or PostgreSQL 18 with two standbys
and psycopg 3's C extension, have 12 cores of the same machine, with fsync on. `python/bench/compare --seconds 8` runs them in turn, three times.

| | updates a second | client CPU for one |
|---|---|---|
| lhstore | 1,589 to 1,927 | 244 to 266 µs |
| PostgreSQL, a transaction that reads and then writes | 699 to 808 | 934 to 1,139 µs |
| PostgreSQL, one `UPDATE` that adds on the server | 2,454 to 3,641 | 225 to 296 µs |

In the worst round, lhstore did 2.0 times the first of those, and 0.45 times the second. The machine was a virtual one on a crowded host, so the rates are low, and the ratios
vary with what else runs: they have been lower where the servers had only a few cores. Start a process for each core that you want to use.

`python/bench/features.py` and `Features.java` time listings, recipes and observers in both languages.

## Limits

The [Java client's limits](../../docs/client.md#limits-and-settings) hold, and one more: a commit is one frame, so it has at most 32 MiB after compression.
Administration, and scans that skip unavailable buckets, need the Java client or the [commands](../../docs/commands.md).
Until every node runs this release, observers, ranges, parts and serializable transactions raise `RefusedError`.
