# Monitoring: details

Passages that [the manual's page](../../docs/monitoring.md) leaves out or says more briefly, as of `30fd3a53`.

Each node serves HTTP on its own port, beside its clients and peers.

| page | content |
|---|---|
| `/health` | 200 and `ok`, or 503 and this node's problems, one a line. |
| `/metrics` | This node's metrics, in Prometheus's text format. |

Under [TLS](../../docs/security.md) the pages need a certificate too:

```sh
curl --cacert certs/client/ca.crt --cert certs/client/tls.crt --key certs/client/tls.key https://db1.example:7400/health
```

A browser needs to trust `certs/client/ca.crt`, and to import `certs/client/browser.p12`, whose password is empty.

## Console

It shows what `status` and `top` show, and the last three minutes of the whole cluster's throughput, conflicts and latency.
Nodes in trouble come first. In a large cluster each node is a square, and only those in trouble and the busiest are listed.
Latency is that of single requests inside the nodes, waits for locks included. An open page asks every node every 2 s.

## Health

`/health` answers `GET` and `HEAD`. It gives 503 while the node:

- is in no cluster, or is refilling an empty disk;
- has a [full or stuck disk](../../docs/operations.md#when-a-disk-fills-or-hangs);
- has missed the deadline of [erasure](../../docs/internals/disk-format.md#erasure);
- has a replica that is catching up, or knows no leader;
- hears from no leader of the control group, or hears that the oracle has none.

Another node's failure does not make it unhealthy while their groups go on. Do not restart a node because it answers 503: it
is most likely catching up, or waiting for others. `lhstore status --check` covers the whole cluster. It also fails while an
[observer](../../docs/observers.md#watching-them) is behind, which is no node's fault and so is not in `/health`.

## Work that stands still

When the clean-up of old versions, [expiry](../../docs/sweeps.md#expiry), a split, a repair or a drain has made no progress for 10 s, `status` and the console name
it with its cause, and so does the metric `held_up_seconds`:

```
! clean-up has stood still for 95 s: the snapshot at timestamp 1886634519378329600 is still open or held: `lhstore top` shows by whom.
! drain has stood still for 12 s: node 4 still holds replicas, because no other node can take bucket 7: add a node.
```

## Metrics

```yaml
scrape_configs:
  - job_name: lhstore
    scheme: https
    tls_config: {ca_file: certs/client/ca.crt, cert_file: certs/client/tls.crt, key_file: certs/client/tls.key}
    static_configs:
      - targets: [db1.example:7400, db2.example:7400, db3.example:7400]
```

Every name starts with `lhstore_`. A node with several loops adds up their amounts, or shows the worst of them.

### To alert on

Alert rules come with the release, in `prometheus/alerts.yml` (`packaging/prometheus` in the source tree). Name that file under `rule_files`.

| metric | meaning | alert when |
|---|---|---|
| `impaired` | The node is given nothing to lead: it is slow or flapping, or its disk is full or stuck. | 1 for ten minutes |
| `settling` | The node takes no more leaders for now, because it is catching up or has only just started. | 1 for ten minutes |
| `groups_benched`, `benches_total` | Groups led here that have [benched](../../docs/promises.md#the-restart-rule) a replica, and need all their others; and how often that began. | over 0 for ten minutes |
| `reports_relayed_total`, `reports_past_relay_total` | Others' reports that the node passed on, and its own that it also sent directly, because it doubted its [relay](../../docs/internals/placement.md#relays). | the second keeps rising |
| `connections`, `connections_refused_total` | The log has the reason for each refusal. | refusals keep growing |
| `output_lines_dropped_total` | Lines of the log that nobody read in time, or that could not be written. | it grows |
| `loop_stalls_total` | Turns that took over 100 ms. | it keeps growing |
| `core_pressure_percent` | How far the loops [space their turns and syncs](../../docs/internals/architecture.md#loops) because they wait for cores. | 100 for long: add cores |
| `slow_pace_beats_total` | Heartbeats at which the node [waited longer](architecture.md#slow-disks-and-links) than usual, because a batch of a log or a round trip takes over 100 ms. | rising for a minute |
| `permit_wait_seconds`, `permits_total` | How long new transactions wait for one of the node's [permits](../../docs/internals/client-internals.md#overload), batch work aside, and how many it has given. | a wait for a minute: see `top --clients`, or add nodes |
| `frames_dropped_total` | Frames that a full queue or a dead peer lost. | it keeps growing |
| `disk_work_seconds{lane}` | Histogram of calls to the disk. Each call in the lane `log` is one fsync. | p99 of `log` over 20 ms |
| `erasure_pace_bytes`, `erasure_compacting` | What a step of erasure may read in one call, of five a second, and whether it waits for its compaction. At 64 MiB it is in a hurry. | |
| `erasure_late`, `erasure_age_seconds`, `erasure_running` | Whether [erasure](../../docs/internals/disk-format.md#erasure) has missed its deadline (also for old rows that are kept as the last sound copy), how long ago the range that has waited longest was erased, and whether one is now. | the first is 1 |
| `scrub_overdue`, `scrub_percent`, `scrub_finished_seconds` | Whether the [scrub](disk-format.md#the-scrub) has left something unread for too long, how far its round is, and the Unix time at which the last one finished, or 0. | the first is 1 |
| `rows_holes`, `rows_lost` | Stretches of keys that are [damaged](../../docs/operations.md#when-rows-are-damaged) on this node, and whether one has no sound copy anywhere. | the first is over 0 for a minute |
| `damaged_reads_total`, `mends_total`, `mended_bytes_total` | Reads that met damage, and the pages and bytes that were fetched to mend it. | they keep growing: replace the disk |
| `disk_stuck` | Calls to the disk do not return. | 1 |
| **Background work** | | |
| `held_up_seconds{work,cause}` | Work that stands still. Only the control group's leader has it. | over an hour, or over 5 minutes for `repair` |
| `observer_backlog{observer}`, `observer_failing_keys{observer}` | Pending notifications, and keys whose last run failed, in the buckets that this node leads. Add them up. | keys fail for ten minutes |
| `observer_age_seconds{observer}` | The age of the oldest of those. Take the maximum. | over 2 minutes |
| `feed_lag_seconds{feed}`, `feed_left_seconds{feed}` | How far a [feed](../../docs/feeds.md) is behind, and the time until it ends. Only the control group's leader has them. | less is left than the lag |
| `backup_lag_seconds`, `backup_interval_seconds`, `backup_failing` | During a [continuous backup](../../docs/continuous-backup.md): the newest point's age, the time between points, and 1 while it has an error. | ten minutes over two intervals |
| `standby_lag_seconds` | On a [standby](../../docs/standby.md): the age of the snapshot that it shows, or of its first copy. | over a minute |

### To chart

| metric | meaning |
|---|---|
| `coordinated_commits_total`, `coordinated_steps_total` | Commits, and other requests, that this node [ran for clients](../../docs/internals/commit.md#through-a-coordinator). |
| `relayed_reads_total`, `relayed_read_questions_total` | Reads of [hot keys](../../docs/internals/commit.md#a-key-that-everybody-reads) that this node took, and how often it asked their leaders. |
| `snapshot_bytes_total`, `snapshot_limit_bytes` | What the node has sent for [repair and growth](../../docs/sizing.md#repair-and-growth), and how much a second its writers leave room for, or 0 without writers. |
| `commits_total`, `reads_total`, `conflicts_total` | Work done here. Their sums are the cluster's. |
| `rechecks_total`, `recheck_conflicts_total` | Keys and listings that were checked for serializable commits, and those that had changed. |
| `request_seconds{operation}` | Histogram of a sample of requests, from arrival to answer. |
| `loops` | How many [loops](../../docs/internals/architecture.md#loops) the node runs. |
| `answers_held_total` | Large answers that waited for a client or a peer to take earlier ones. |
| `queue_seconds` | How long work has waited in the node, as a mean over the last 0.3 s without its two longest turns. |
| `client_requests_per_second`, `client_bytes_per_second`, `client_conflicts_per_second`, `client_waiting` | By [`name` and `priority`](../../docs/sharing.md), for each loop's 20 busiest. |
| `forwards_one_total`, `forwards_two_total`, `forwards_refused_third_total` | Requests from stale clients. |
| `forwards_withheld_total` | Such requests that were sent back, because the node's own table was late. |

`/metrics` also has every other counter of the node, the gauges of its [regulators](../../docs/internals/architecture.md#regulators), the counts of [link agents](../../docs/link.md#metrics), and the storage's figures.
Those for flushes and compactions leave out the checkpoints.

## Refusals

| reason | what is short | if it lasts |
|---|---|---|
| `batch` | The half of `request-limit` and `backlog-bytes` that [batch work](../../docs/sharing.md) may take | Nothing |
| `requests` | Room for requests in progress (`request-limit`) | Look for a stuck lock or bucket, or add nodes |
| `backlog` | Room for bytes on their way to the disk (`backlog-bytes`) | Use faster disks, or add nodes |
| `lock_memory` | Memory for uncommitted writes (`lock-bytes`) | Run fewer large transactions at once, or give nodes more memory |
| `disk_space` | Space on a disk that the bucket needs | Free space, or add nodes |
| `coordinator` | Room for the commits that the node runs for clients | Spread the clients over more nodes, or add some |

## Log and exit codes

A node logs to standard error. Stop it with any signal: all that it has acknowledged is on its disk.
It never waits for the log's reader. Up to 1 MiB of lines wait in memory, and the log says how many more were dropped.

| event | what the node does |
|---|---|
| Bad options, a folder that it may not use or of another cluster, address or format, or the node was removed | Prints one line and exits with 2. A restart will not help. |
| At a start with less `--memory` than before: its recent transactions don't fit | Prints the memory that it had, and exits with 2. Run it with that for two minutes without large transactions, and then lower it. |
| Java is missing or can't start | Prints why and exits with 5. Start it again. |
| At a start: the port or data folder is in use, the address is not on the machine, the disk fails, or the TLS files are unusable or expired | Prints one line and exits with 3. That may pass, so start it again. |
| Other stored data fails a check | Repairs a flipped bit by itself. After more than that, it moves the data to `damaged` in the data folder, and goes on as an empty disk, which the other nodes fill. |

## Memory

`--memory` sizes the whole process. The default is a quarter of the machine's or container's memory, from 512 MiB to
8 GiB. Leave the rest to the page cache. `bin/lhstore` derives the JVM's options from it, and `LHSTORE_JAVA_OPTS`
overrides them.

The node's limits on locks, backlog and retained log follow the heap. Writers wait when they are reached. The
smallest node has peaked at about 370 MiB with transactions of 64 MB, and at 490 MiB under 48 writers of 8 MiB values.
A transaction of 8,000 keys of 8 KiB took it to 400 MiB, and lasted 4 to 5 s on a busy machine.

With G1 the heap has a fixed size. Once an eighth of it is in use, garbage included, a background thread makes all of it resident
(from Linux 5.14 on), since first touches would otherwise stall the node. If you override `-Xmx`, give the same `-Xms` too.
