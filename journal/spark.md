# A data source for Spark

## The problem

A model that ran PageRank on 0.6.0 needed 20 lines of glue, and had to call the command for a hold. The options below were weighed by reasoning. Only the chosen ones were built.

## When a snapshot begins and ends

Spark does not tell a source when it has finished with it. A lost partition is computed again at any time, and an RDD outlives its query.

| option | |
|---|---|
| A snapshot for each scan, released at its query's end | A self-join has two scans, so each round of PageRank would see other links. |
| A snapshot for each `load()`, and a hold for each | A loop of loads takes all 100 holds before the garbage collector runs, and backups then fail. |
| **A snapshot for each `load()`, and one hold at the application's oldest** | It ends as Spark's own shuffle files do: when the frame is collected, or the application ends. A lease covers a dead driver. |

A standby keeps only the very snapshot that is held, so there [each has a hold](bugs/spark-holds-miss-snapshots.md).

## Views and Spark Connect

A snapshot lives in the table object that Spark gets from the source. For a view of a catalog's table, and for a Spark Connect client, Spark [asks for a new object](bugs/spark-changes-its-snapshot.md) and does not say for whom.

| option | |
|---|---|
| Hang the snapshot on the view's definition, found by the name in the scan's `Origin` | Built, and it kept the snapshot of local and global views that were read alone. But Spark resolves a table once for a whole query, and every mention gets the first one's origin. `t EXCEPT SELECT * FROM frozen` had 0 records in place of 1. By the same cause a query that names the view first would read the table at the view's old snapshot, which is a new wrong answer. And a view of a DataFrame has no name in its origin. |
| One snapshot for each table and session | Not built. A query would miss the `INSERT` before it, and no `load()` could see later writes. |
| Refuse when the view is read | Not built. A query that names the table first never asks the source about the view. |
| **Refuse when the view is created, and refuse a Connect client's `load()`, unless there is a `hold`** | It reads the calling thread's stack and the statement's text, which are no interface of Spark's. Tests pin the views to Spark 4.3. If a later Spark renames those methods, the refusal is lost, and nothing else. |

A temporary view of a permanent view is not caught. As it is created, the source sees only the permanent view's text, just as in a plain query. A rule in Spark's analyzer could see it, but users would have to name an extension when they start Spark.

## Tasks that Spark has given up

Puts can be repeated. But a paused executor may wake after the job has ended, and overwrite what somebody has written since.

| option | |
|---|---|
| Spark's commit coordinator | It grants once for each part, and a part is many transactions. |
| Look at the task's interrupt | A paused executor has not heard of it. |
| A hold as the sign that the job lives | It needs the admin certificate. |
| Skip keys that were written since the job began | It drops a job's values without a word. |
| **A key that exists while the write lasts, which each transaction reads serializably** | One more round trip for 1,000 keys. The key shows in the default table's scans and feeds. |

## The rate of reading

Spark's `local[4]` on Java 17 summed the lengths of all fields. The Java client did the same in four threads, alternately in the same process. Three nodes with TLS and 64 buckets shared those four cores, on a crowded machine.
The tables were 1.5 million [generated](pack-files.py) links of 266 MB, and 2,500 pages of 626 MB. These are the seconds of the last three rounds or, after the change, the last five.

| | links | pages | share of the client's rate, by medians |
|---|---|---|---|
| The Java client, before | 1.1 to 1.3 | 0.6 to 0.7 | |
| 64 tasks, each with a store of its own | 3.1 to 3.6 | 2.6 to 2.9 | 38% and 25% |
| The Java client, after | 0.9 to 1.0 | 0.5 to 0.6 | |
| **64 tasks, with one store for the process** | 1.5 to 1.8 | 0.9 to 1.1 | 56% and 50% |
| The same with `parts` = 4 | 1.0 to 1.2 | 0.6 to 1.0 | 82% and 83% |

**The target of 80% is met only where a task has much to read,** here 66 MB or more. Those 64 tasks had 4 and 10 MB each, and on an empty table they took about 0.9 s.
A bucket that is near its usual 256 MiB should be like the last row, but that was not measured. Before the change, that row had 80% and 70%. Times of a tenth of a second make all these shares rough.

## On real processes

A model tester ran the release's jars on Java 17, with two executor processes, TLS and a retention of 3 s. A copy of 515,187 keys had its source's digest, through two killed nodes and splits from 64 buckets to hundreds.
Frames kept their snapshots beyond the retention, with a limited certificate too. A hold ended once its frames were collected. With two workers, a speculative task finished a write whose first attempt slept, and a later value stayed. It found [four bugs](bugs/spark-fields-and-options.md).

## Not pushed down

Counts, and reads of keys without values, since the nodes don't offer them yet.
