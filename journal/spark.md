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

## Tasks that Spark has given up

Puts can be repeated. But a paused executor may wake after the job has ended, and overwrite what somebody has written since.

| option | |
|---|---|
| Spark's commit coordinator | It grants once for each part, and a part is many transactions. |
| Look at the task's interrupt | A paused executor has not heard of it. |
| A hold as the sign that the job lives | It needs the admin certificate. |
| Skip keys that were written since the job began | It drops a job's values without a word. |
| **A key that exists while the write lasts, which each transaction reads serializably** | One more round trip for 1,000 keys. The key shows in the default table's scans and feeds. |

## Not pushed down

Counts, and reads of keys without values, since the nodes don't offer them yet.
