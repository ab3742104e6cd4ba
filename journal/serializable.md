# Serializable transactions: a recheck at the commit timestamp

Percolator's clustering of duplicates, written plainly, had given several canonical URLs in 199 of 200 clusters. The manual's cure was to write back what one read. That had taken 64 writers
which depend on one `robots.txt` from about 6,000 commits a second to 300.

## The design

Once it holds its locks and has its timestamp, a transaction asks the leader of each key that it only read, and of each listing, whether anything was committed between its start and that timestamp.
The question is a read: it goes through the lease and leaves a read mark. So there is no new lock, log entry or stored state, and splits, moves and failovers need nothing new. A listing is within one row, which no split divides.

Only this design was built. The others were ruled out by reasoning:

| option | why not |
|---|---|
| Shared read locks | A log entry and a sync for each read, all in one bucket for `robots.txt`, and locks for dead readers to leave behind |
| Tracking conflicts between live transactions, as PostgreSQL does | The state spans buckets, and would have to outlive their leaders |
| Reading again and comparing values | It moves the values twice. It also waits for every lock, so two transactions in write skew would deadlock. |
| Failing at every lock | Both of such a pair fail, and may again |
| Rechecking beside the prewrites | It saves a round trip only when the early timestamp stands, and needs marks that don't refuse the sender's own timestamp |

## Waiting and starving

A recheck waits for a younger transaction's lock, and fails at an older one's. Waits then run one way, and the older of a pair commits.

That does not help a slow reader of something that keeps changing, whose every rerun is the youngest. So it takes the key's turn. But one change of `robots.txt` fails every reader in flight, and
turns would then pass them one at a time. Hence only the third conflict brings a turn.

No key's turn stops a new column. So a reserved column stands for its whole row, which needs no new request, and a thin client is simply told the key. Such a turn shuts writers out at once, but is
answered only when the row's locks have gone. Otherwise the holder's own listing would push those writers' commits above its start, and fail it. A client whose certificate may only read a row gets no turn there, and can starve.

## Where it meets the rest

| | |
|---|---|
| Transactions that only read | They take effect at their start, and serializable writers at their commit, so nothing needs checking. |
| Keys that are read and written | The prewrite has checked them. |
| Copies of a coordinated commit | Each has its own timestamp, and checks for that. One that fails asks the primary, as after any conflict, so it reports another's success. |
| Imports in one phase | They commit above the read marks, and a recheck waits for their pages as any read does. |
| Sweeps and expiry | Their deletions are commits. Clean-up may remove one, so a recheck is too old by its *start*. |
| Triggers and combiners | They are blind writes. An observer's runs can be serializable. Reading a combiner's sum lists its queue, and so conflicts with additions. |
| Large transactions | A listing is cut into spans of 4,096 keys, since a check that outlasts a request's patience would start over for ever. |
| Overload | A recheck is a read, but is shed only with prewrites. Reads that wait for its sender's locks could otherwise keep it out. |
| The upgrade | A node of 0.4.0 would ignore a commit's `reads`. Below level 5 the client therefore commits by itself, and its recheck is refused. |
| Shared reads of a hot key | Relays spread the gets, but every recheck goes to the leader. One key's serializable readers are bounded by one loop. |

## What it costs

Three nodes on five cores and the generator on three, beside two other clusters on a quiet machine of 32 cores. Each pair ran for 10 s each on one new cluster. The first of a pair is still warming up, which
weighs as much as the isolation does. So only the pairs with the serializable run first are a safe bound.

| commits a second, serializable / snapshot | serializable first | snapshot first |
|---|---|---|
| `robots --concurrency 64` | 9,355 / 12,242; 13,371 / 15,309; 14,281 / 17,047 | 9,346 / 6,680; 14,647 / 12,922; 13,552 / 15,221 |
| `crawl --pages 20000 --clients 200 --concurrency 128` | 5,281 / 5,853; 6,156 / 6,574; 6,139 / 6,222 | 6,118 / 4,553; 6,447 / 5,658; 5,969 / 5,659 |

Snapshot isolation sends nothing new, and passes a few tests for an empty list. It was not timed against the code before.

## Which turns it takes

A serializable transaction takes the turn of a changed read at its third such conflict. It takes those of all its reads if it is slow and yet another one has changed, or from its second conflict on if time is running out.
That includes the rows that it lists only once a listing has changed, or eight have if it also writes in such a row.
A turn on a key or row that it only reads is shared: it keeps writers away, but no other reader.
