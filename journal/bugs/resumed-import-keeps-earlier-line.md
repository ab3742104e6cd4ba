# A resumed live import kept the earlier of two lines

**Group.** A record was missing or forgotten.

**Found by** two model testers, on real processes. A bad line stopped `import --unless-changed-since` between two lines for one key. With `--resume` it left the later line out as "changed", and exited with 0.

**Cause.** The import knew its own commits only in memory.

**Fix.** It marks each commit's timestamp in the cluster, once its keys are locked and before it is decided. A mark is a `deleteRow` of a row that never existed, which nodes of 0.7.0 already keep for as long as the hold.
Runs are one import if they have the same hold, part and first line, until one of them has marked the end.

| option that lost | why |
|---|---|
| The timestamps in the bookmark's file | A job that is started again on another machine has none. |
| Take every import's commits for its own | A second dump would replace the first, and a repetition would show each earlier line again. |
| Take a key that has an earlier line's value for its own | A worker may have written that value. |

**Costs.** One small transaction for each batch of up to 1,000 keys, while the batch holds its locks, and one more read for each foreign commit that it meets. It was not timed.

**Test.** `MovingInTest`, which failed without the marks, both with the bookmark and without it.
