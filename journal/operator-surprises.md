# What an operator meets

Most of these were found by reading the code against its libraries' documentation. Nothing here was timed.

## A bad release stays on one node

The manual's loop asked only whether the *next* node could be spared. With six nodes that stayed true after a node had died of the new
release, and three ended up dead. `Type=notify` alone would catch a release that never listens, but not one that listens and then can't
follow the others. So `node ready` asks the cluster about the node itself.

The unit does not wait for health, only for the port. A node is not healthy before `init`, or as the first of a cluster that was
switched off, and systemd would kill it for that.

## An observer that is behind is not healthy

The age of the oldest pending change is the one signal: a backlog's size means nothing without a rate, and a stuck key ages too. Nodes
report it with their other figures, so `status` still asks each node once and no bucket. `/health` leaves it out, or a load balancer
would drop every node for a worker's bug. `awaitHealthy` leaves it out, since workers start after the cluster.

## Timeouts

Administration failed at once when every address refused, and after 3 s when they were silent. It now tries until its timeout. To give
each *node* the whole timeout would make `status` take 30 s just when a node hangs, so one among many gets a tenth.

## Keep-alive

`TCP_USER_TIMEOUT` is 4 s, so that a cut connection is noticed. Linux also applies it to keep-alive, counting from the last packet
received. After 60 idle seconds it has long passed, and one lost probe ended the connection.

| option | outcome |
|---|---|
| Probe within 4 s | Not built: a packet every few seconds on each of a million connections. |
| Idle frames of our own | Not built: older clients read a table version from every frame. |
| Set the timeout only while data is sent | Chosen. Two system calls for each burst of use, and none while a connection stays busy. |

The test checks the socket's options. It does not drop packets.

## Holds

A hold ended by the time of day, so a clock that jumped ahead ended all of them. Counting ticks mends that only until a node with such a
clock takes over. So the time that is left goes into the table every 10 s, as that of maintenance does. It is a hint that an older leader
keeps or drops without harm, and needs no feature level.

## Does each test fail without its fix?

Most of these tests were written with their fixes, and had never been seen to fail. [One patch](operator-surprises-undone.patch), for the commit
"State recovery's known faults, and which release each figure is of", takes the fixes out again. Where one test covers several, a second run took out the others.

| taken out | fails |
|---|---|
| `node ready` minds a node that does not answer | `OperatorCommandsTest` |
| The word to systemd; the spare folder for RocksDB's library | `StartTest`, for each |
| Excusing a bucket with no quorum | `CleanUpFaultsTest` |
| Reserves by the disk's size; jobs by the free space, and in pieces | `DiskBudgetTest`; both of `TightDiskTest`'s runs, which never end |
| A run's deadline; an observer's lag in `status` | `ObserversTest`; `ObserversCommandTest` |
| An attempt's timeout, retries by time, MD5, a lost completion, renewed keys, the hidden token, growing pieces, shared folders | `ArchiveTest`, for each |
| Others work for a node with a wrong key | `S3BackupTest` |
| The check of a URL | `WholeBackupTest` |
| `--timeout` for administration, and on a backup's nodes | `StartTest`; `BackupTest`, after 61 s for 10 |
| Holds by ticks | `HoldsTest` |
| A report with no audit | `UnauditedRunTest` |
| OpenSSL's own keys; keep-alive | `TlsTest`; `LivenessTest` |
| The counter of compactions' bytes; the cancel flag | `TightDiskTest`; `CompactorTest` |
| A node keeps its unfinished file at SIGTERM | **Nothing failed.** |

The last fault needs a thread to finish its file between the JVM's deletions and its halt, which a test with a real SIGTERM hardly ever hits.
`UnfinishedFileTest` now ends a JVM in the middle of a file, and fails without the fix.
