# Imported additions wait for `import --finish`

## The problem

An export has a combiner's numbers, and the additions that were still queued for them. If those come in separate imports, a worker can fold an addition before its number is there,
and the later import overwrites the sum. A model tester's 100 numbers added up to [1,054, not 1,100](bugs/import-of-parts-loses-additions.md).

The first guard refused the queues while the combiner had workers. It missed a worker that was paused, or started between two imports, and it needed [a fix of its own](bugs/import-overlooks-workers-after-failover.md).
With several importers of one file, no importer is the last, so nothing that one of them checks or does at its end can be enough.

## Options

Only the last was built, so the others have reasons and no numbers.

| option | why it lost |
|---|---|
| Make import and fold commute: add the imported number to what was folded, or fold again after each import | The sums would be right, but the listener would be told 0 → 1 where the truth is 10 → 11. What it writes is overwritten as the numbers were. It was my first guess. |
| Fold an addition once its number has come | A number that was 0 is in no file. |
| Refuse a later line for a key that a fold has written | It costs a read for each key or a set in memory, races with other importers, and refuses when the damage is done. |
| Mark the files, so that the last part is known | Files that exist, and those cut by `split` or `--row-prefix`, have no such mark. |
| One gate key that each fold reads | Workers of 0.4.0 don't read it, and each fold pays a read for ever. |
| Keep the records in another row until the end | Nothing would be pending, so `awaitIdle` would return with numbers that are short. |
| **Park each record in its queue** | Chosen. |

## The rule

An import writes a queue's record with two bytes before it, `FF FF`, where a row's length belongs. A fold that meets one fails, and changes nothing. `import --finish` takes the bytes off.

- The mark is in the record, so no timing matters: not the order of importers, nor who runs, pauses or starts when.
- A worker of 0.4.0 fails at it too, since the length is negative. So it needs no feature level, and nodes know nothing of it.
- The same transaction notifies the queue. The combiner is then not idle, and `lhstore observers` shows the fold's error, which names the command.
- It also adds a column to the row `combiner:imported`, one for each record so that importers don't conflict. `--finish` lists that row. A scan for the queues would read the whole cluster.
- A plain key costs one comparison of lengths, and no request. Before, each row was matched against a pattern.

## Checked

On a node of 0.4.0, a worker of 0.4.0 was started between the two files of the tester's case. Its four queues failed and none was folded. After `--finish` the sum was 1,100.

An import of 500,000 plain keys into that node, on three cores for both, alternately, on a machine with other work. It includes the [new reading of joined files](bugs/import-of-joined-files.md).

| command | seconds | its CPU seconds |
|---|---|---|
| 0.4.0 | 6.4, 6.4, 6.6 | 8.6, 9.0, 9.5 |
| with parking | 6.6, 5.4, 6.0 | 9.0, 7.8, 8.4 |

## Cost

Even a single file with additions needs `--finish`, since an import can't know that no other follows. A queue that has failed for long rests for up to 30 s after it.

A rewind of one combiner's queues to a time before `--finish` brings back parked records without their columns in `combiner:imported`. Folds then fail until those queues are exported and imported again.

Since 0.6.0 there is [no such row](bugs/team-cannot-import-its-combiner.md), and `--finish` scans.
