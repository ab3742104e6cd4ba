# Python's `delete_row` of an empty row took no turn, and reports named its marks

**Group.** A rule missed a path or another feature.

**Found by** a model that tested [the marks of `deleteRow`](import-revives-deleted-rows.md) on three nodes.

**How it shows.** 32 threads deleted one empty row, and each wrote a key of its own. In 6 s, 188 transactions took 1,885 runs, and the slowest waited for the whole time.
`top` named `\xfflhnote\xff` as the row with the most conflicts, and so did Java's `ConflictException`.

**Cause.** Until the marks, the only internal keys that Python wrote were an observer's, which need no turn. So it took none on any. The samples of hot rows took a key's stored row for its name.
They did that with notifications too, and a node that was busy with those reported the bucket of the reserved row as its hot one.

**Fix.** Python queues for a mark as for a user's key. The samples count a mark, a notice or a trigger for the row that it is about. Java's messages name that row.

`locks`, `slow` and a recovery's report [followed later](reports-print-internal-keys.md).

**Tests.** Python's `test_a_deletion_of_an_empty_row_takes_a_turn_after_a_conflict`, `RowSampleTest` and `MovingInTest.aConflictOfTwoDeletionsNamesTheirRow`.
