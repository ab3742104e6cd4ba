# An import beside live writes

**Problem.** A model tester who moved a crawl database with dual writes found that `import` replaced newer values. To load only absent keys would have brought deleted pages back.

Each of the import's transactions has to know which of its keys changed between a hold and its own start. Its locks cover the time after that.

| way | why not, or why |
|---|---|
| A timestamp on each line | Clocks of two stores would be compared, and deletions still need a record. |
| A recheck for each key, as the gateway makes | It needs a full hold, so a move of days keeps every old value. It also suspects keys that are only locked. |
| The changes in each batch's range of hashes | They include all that the import has written there, so the cost grows with its square. |
| **The changes of each row** | A hold of deletions is enough, locks are waited out, and nodes of 0.6.0 answer it. A page begins at the first open key, so a wide row is not read again for each batch. |

The import's own commits count as changes. It remembers their timestamps, so that the later of two lines still wins within one run.

## Speed

200,000 keys of 100 bytes, three nodes, seconds, in the order of the runs. The machine was shared, and its load doubled between the two builds, so compare only neighbours.

| columns in a row | build | plain | with the hold |
|---|---|---|---|
| 1 | first | 8.6, 5.7, 3.8 | 20.1, 21.2, 19.6 |
| 10 | first | 4.9, 4.1 | 10.2, 6.6 |
| 1 | second | 13.3, 10.4, 7.8 | 13.3, 14.7, 15.1 |
| 10 | second | 7.5, 8.1, 7.5 | 9.2, 10.6, 9.9 |

I had guessed that a row's changes cost what its listing does. In the first build each such request passed all versions that the node had in memory since the hold. The second looks in the row, unless the changes are those of the last 5 s.

## Whole rows and prefixes

`deleteRow` and sweeps delete only the keys that they find, so they needed [records of their own](bugs/import-revives-deleted-rows.md).
