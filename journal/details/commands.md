# Commands: details

Passages that [the manual's page](../../docs/commands.md) leaves out or says more briefly, as of `30fd3a53`.

`lhstore COMMAND --help` lists a command's options, with examples. `source <(lhstore completion)` turns on completion in
bash and zsh.

In a checkout, `bin/lhstore` looks for a JDK 25 in `JAVA_HOME`, on the `PATH` and in the usual folders, and first builds
whatever has changed, with Maven. `bin/train` gives that build the release's caches. `LHSTORE_JAVA_OPTS` adds JVM options. Of `JAVA_TOOL_OPTIONS`, `JDK_JAVA_OPTIONS` and `_JAVA_OPTIONS`,
only the `-D` properties apply.

## Options of every client command

| option | environment | default | meaning |
|---|---|---|---|
| `--tls DIR` | `LHSTORE_TLS` | none | The `client` or `admin` folder that [`certs`](../../docs/security.md) made. |
| | `LHSTORE_LINK` | none | The address of this machine's [link agent](../../docs/link.md), which `link --listen HOST:PORT` runs. |
| `--timeout TIME` | | `30s` | The deadline of each call, not of the whole command. Commands that ask every node take one for silent after a tenth of it, or 3 s if that is more. |

## Exit codes

| code | meaning |
|---|---|
| 4 | The outcome of a commit is unknown. The error holds a handle for `outcome`. |
| 5 | Java could not start, or something else failed and the work may have been done. If the output of `txn` fails, the error names its last commit. |

An error is one line on standard error. Progress goes there too, so standard output holds only data.

## Keys

| command | does |
|---|---|
| `get ROW [COLUMN] [--at TS] [--raw]` | Prints the value's bytes and a newline. `--raw` leaves out the newline. |
| `put ROW [COLUMN] VALUE` | Writes one value. `--file FILE` takes it from a file, or from standard input with `-`. |
| `delete [--row-prefix P] [--column-prefix P] [--dry-run]` | Deletes [all such keys](../../docs/sweeps.md), or counts them. |
| `rewind --to TS [--row-prefix P] [--column-prefix P] [--dry-run]` | [Puts them back](../../docs/sweeps.md#undoing-a-bad-release) as they were. |
| `expire set NAME --column-prefix P --after TIME`, `expire list`, `expire drop NAME` | Rules that [delete old keys](../../docs/sweeps.md#expiry). |
| `list ROW [PREFIX]` | A row's columns in order: column, tab, value. `--from COLUMN` is the lowest, `--to COLUMN` the first one left out above, and `--backwards` turns the order. |
| `changes --from TS [--to TS \| --follow]` | The keys that were [written or deleted](../../docs/changes.md) between two snapshots, as JSON Lines. |
| `changes --feed NAME`, `feed create`, `feed list`, `feed ack`, `feed drop` | The same from a [position that the cluster keeps](../../docs/feeds.md). |
| `outcome HANDLE` | Says whether a commit happened. One that is still undecided is rolled back, so the answer is final. |

`list` and `scan` take `--at TS`, `--limit N` and `--json`. They print control characters and bytes that are not UTF-8 as
`\t`, `\n`, `\r` or `\xNN`, and a backslash as `\\`. `--at` reads what committed below that timestamp, as far back as the
cluster's retention. Wherever a command takes such a timestamp, it also takes how long ago (`--at 10m`) or a date and time with its
zone (`--at 2027-01-07T09:00:00Z`). Both go by the cluster's clock, and are as exact as [timestamps follow the time of day](../../docs/promises.md).

## Transactions

The statements are `get`, `put`, `delete` and `list` as above, `commit` and `rollback`. Single quotes keep everything
between them. Double quotes understand the escapes that `list` prints, and `\"`, so any key can be typed. A line that
starts with `#` is a comment. A word that has a no-break space, or begins with a curly quote, must be in quotes.

Only `commit` commits. If the input ends with uncommitted writes, or a piped line is wrong, that transaction is rolled
back and the exit code is 2. A conflict is exit code 3: `txn` does not rerun a transaction. With `--serializable`, a change to what it got or listed is a conflict too.

## Export and import

`export FILE` writes every key at one snapshot, and `import FILE` reads such a file. `-` is the standard stream. An export replaces FILE only once it is whole, and only its owner can read it.
To save a whole cluster, use [`backup`](../../docs/backup.md) and [`restore`](../../docs/restore.md). [`export --from-backup`](../../docs/continuous-backup.md#undo-a-mistake) reads a backup with no cluster.

The file is UTF-8, with one object a line. Every field is a string, and `column` is optional. `rowBase64`, `columnBase64` and `valueBase64` carry bytes that are not text, and may be URL-safe,
or have escaped line breaks. Unknown fields are errors. CRLF, blank lines and byte-order marks are ignored, so files can be joined. Text is stored without Unicode normalization.

An import is many transactions, which observers and feeds see like any others. It overwrites existing keys, and of two lines for one key, the later wins. If a node fails, or a bucket splits or moves, a line may be written twice. At a bad line it exits 2, having imported exactly the lines before it.
It also takes what [`changes`](../../docs/changes.md) prints: it deletes the keys with `"deleted":true`, and commits all that it has at each `complete` line.

| option of `import` | does |
|---|---|
| `--resume` | Goes on after an interruption, or a bad line that you have fixed. It refuses if the part already imported has changed. Run it on the same machine, which keeps the place in `~/.local/state/lhstore` or under `XDG_STATE_HOME`. After a recovery it starts at the first line. |
| `--part I/N` | Shares the rows among N importers, each of which reads the whole file. |
| `--finish` | Lets a [combiner](../../docs/observers.md#combiner) fold the imported additions. They wait for this, since another file may have their counts. The import says if there are any. Run it once all imports have ended, or add it to the last one. Workers may run meanwhile, and `lhstore observers` shows those queues as failing. |

## Scans in parts, and holds

Any number of processes can read one snapshot, each a part of it. A hold keeps that snapshot readable with no process alive.

| option of `scan`, `export` and `changes` | reads |
|---|---|
| `--part I/N` | Part I of N, from 1. Parts are hash ranges, so those of one `--at` add up to the whole, whatever splits meanwhile. |
| `--row-prefix P`, `--column-prefix P` | Only such keys. The nodes pass over all keys, and send only these. |
| `--after-row ROW [--after-column C]` | Only what follows that key, to go on with a scan that was cut short. Write both as `scan` prints them, with its escapes. |
| `--skip-unavailable` | All but the buckets that give no answer within `--timeout`, keys whose locks have been undecided for 10 s, and keys with no sound copy. Each gap is a line on standard error, and the exit code is 0. |

While a node serves transactions, it reads for scans and backups only a share of the time, [`bulk-percent`](../../docs/settings.md).

| command | does |
|---|---|
| `hold create NAME --for TIME [--at TS]` | Prints a timestamp that stays readable for that long, across any failover. With `--deletions-only` it keeps no old values, and serves only as the [start of `changes`](../../docs/changes.md#how-far-back). |
| `hold renew NAME --for TIME` | Makes the hold end that long from now. |
| `hold release NAME` | Ends it. Exit 1 if there is none. |
| `hold list` | Prints each hold's name, timestamp and end, and `deletions only` for one of that kind. |

While a hold lasts, nothing that was overwritten or deleted since is cleaned up, so the disks fill at the rate of the writes.
There can be 100 holds, of up to a year. The control group's leader counts their time, no faster than most live nodes' clocks run. So no single wrong clock ends one, and time without a leader does not count.

## Clusters

| command | does |
|---|---|
| `demo` | Runs a checked crawl on five throwaway nodes, through splits, a killed node and a killed worker. |
| `cluster start K --dir D` | Starts a stopped node. |
| `cluster temp` | Runs a [cluster for tests](../../docs/test-cluster.md) until its input ends, and then deletes it. |
| `node --data DIR --listen HOST:PORT --join ADDRESSES` | Runs one server in the foreground. |
| `init` | Creates a cluster, once, from the empty nodes that `--cluster` names. |
| `certs [--dir certs] [--hosts NAMES] [--days 1825]` | Makes the TLS files. |
| `certs --client NAME [--read PREFIX]... [--write PREFIX]...` | Makes the folder `client-NAME`, whose holder reaches [only those rows](../../docs/security.md#limit-a-client-to-its-rows). |

`cluster up` takes `--nodes 5`, `--port 7400`, `--tls`, `--memory SIZE`, `--loops N` and [`--set NAME=VALUE`](../../docs/settings.md). Node K listens on the port
plus K - 1, and has `D/node-K/data`, `D/node-K/pid` and `D/node-K/log`. `D/addresses` lists all of them. A restart keeps
the nodes, the ports and the values below.

| option | default | meaning |
|---|---|---|
| `--bucket-size SIZE` | `256MiB` | The file splits as its buckets near this size, which is at least 16KiB. |

## Inspection and repair

| command | does |
|---|---|
| `status [--json] [--check]` | Health, how many more nodes may fail, the file, the nodes, and what to do about any trouble. `--check` exits 1 unless healthy. |
| `top [--limit 5] [--clients]` | The hottest rows by conflicts, writes and reads, the busiest nodes, the largest buckets, and who holds the oldest snapshots. Rates are estimates from the last 10 to 20 s. With `--clients`, [the load by name](../../docs/sharing.md). |
| `observers [--drop NAME]` | Each [observer's](../../docs/observers.md#watching-them) backlog, its age, its rate, its workers and its failing keys. |
| `sweeps [--stop ID]` | [Lists or stops](../../docs/sweeps.md#watching-and-stopping) deletions, rewinds, expiry rules and backfills. |
| `locate ROW` | The row's bucket, its replicas and their leader. |
| `locks [--limit 100] [--abort START]` | Current locks and [their owners](../../docs/sharing.md#finding-the-culprit), oldest first. Most that are under a second old belong to [finished commits](../../docs/internals/commit.md#deciding). |
| `verify` | Compares the keys and values of all replicas at one snapshot, by digests that the nodes compute, and checks that each key is in its bucket. It leaves out pending notifications. Exit 1 on any problem. |
| `node ok-to-stop ID...`, or with `--machine M` or `--zone Z` | Exit 0 if every group keeps its quorum without those nodes, whatever else is down or is being moved. Otherwise 1, with the reason. `--wait 10m` asks again for that long. |
| `node ready ID...`, with the same options | Exit 0 if those nodes are up and have caught up. Otherwise 1, with the reason. |
| `maintenance on --for TIME`, `maintenance off` | Puts off repair and balancing. It ends by itself. |
| `configure [--retention TIME] [--bucket-size SIZE] [--replicas N] [--set NAME=VALUE] [--unset NAME]` | Shows or [changes them](../../docs/operations.md#change-the-replicas-or-settings) on a running cluster. |
| `revoke CERTIFICATE` | [Ends](../../docs/security.md#if-a-key-leaks) one client's or administrator's certificate. |
| `node drain ID`, `node undrain ID`, `node remove ID`, `node trust ID`, `node trust --all [--lost ID,...]` | See [operations](../../docs/operations.md). |
| `node rescue FOLDER [--range RANGE]` | Prints the sound keys of [data that a node has set aside](../../docs/recovery.md#keys-that-only-a-damaged-disk-has), for `import`. Exits 1 if some are unreadable. |
| `recover` | Reports on groups that have lost their majority, and [rebuilds](../../docs/recovery.md) them if you accept the loss. |
| `standby start`, `standby status`, `standby promote`, `standby abandon` | Has this cluster [follow another, and take over from it](../../docs/standby.md). |
| `bench WORKLOAD` | Load with every answer checked. |
| `chaos` | Load and faults on a throwaway cluster, with the whole history checked. |
| `help COMMAND`, `completion` | Help, and the completion script. |

Healthy means that every node is up with a disk that takes writes, and every group has a leader and all its replicas, proven.
Also, no recovery or restore is unfinished, no observer is [behind](../../docs/observers.md#watching-them), and no erasure is late.
If a node is late but the control group does not call it down, `status` waits for it within `--timeout`. After that its state is `no answer`,
and the counts of groups assume the worst of it.
A slow node is named, but leaves the cluster healthy. `status --json` has
`healthy`, `mayFail`, `buckets`, `level`, `splitPointer`, `locks`, `underReplicated`, `forwards` (`one`, `two`,
`refusedThird`), `sweeps`, `feeds`, `standby`, `problems`, `holdups`, `maintenanceMillis`, `counters`, and `nodes` (each with `id`, `address`, `loops`, `up`, `trouble`, `replicas`, `leaders`, `bytes`).
