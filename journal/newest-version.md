# Which version is the newest

**Problem.** `Versions` took the highest number for the newest, and counted on from what was left of the row. Model testers found [three ways](bugs/versions-count-from-what-is-left.md) in which another value then won.
Clients of 0.7.0 go on reading the highest number and writing the next, and their dumps and backups have nothing else.

Every put and deletion now writes a *head*, such as `content@`. That settles conflicts, and tells a live import that the key has changed.
The hard case is an import that undoes a put. The head then says 2 while version 3 exists, which is also how a put by 0.7.0 looks.

| way | against |
|---|---|
| Readers follow the head | It hides every put of 0.7.0. |
| A version above the head counts if it committed later | Rewinds and imports write columns again, in any order. A rewind of the head alone hides a put of 0.7.0. |
| New clients mark their versions, and readers ignore marked ones above the head | Two more keys for each put. Old readers still see the bad value, and so do all after a dump without heads. |
| The import deletes higher numbers, known by their names | It deletes `price@202701101200`, and the lines of its own other files. |
| **The import deletes higher numbers if the stored head is a worker's** | An imported head must differ from a worker's, so its value gets the word `imported`. |

These were weighed by reasoning, and only the last was built. With it the highest number is always the newest, so readers are unchanged, and both releases' agree.

The first batch that brings a version of a key deletes the higher ones and the worker's head. So later batches and files delete nothing, in whatever order they come.
A second import to a still earlier state is known by its head, which names a lower number than the stored one. No import deletes a version that was written after it began.

**A wrong guess.** At first the number in the dump's head was trusted. A run with both releases' Java and Python clients showed a head that 0.7.0's deletion had left, above the bad version. The dump's own versions now count first.

**The first number** is the timestamp's milliseconds, counted from 2026. With 1, a put that a running rewind spared was hidden by the higher numbers that the rewind brought back. That can still happen to a key that averaged over 875 puts a second.
`ArchitectureTest` forbids taking a timestamp for a time, and lists this as an exception: the number is never shown as a time or compared with one.
It only has to grow faster than a key's puts, and never go back. Timestamps do both, at 7/8 of the clock's pace while they are ahead of it. The time of day goes back when a clock is corrected, and would cost a round trip.
Twelve digits end in 2054, so after a clock that far ahead all keys begin at the same number, as they did in 0.7.0.

**Costs.** A put writes one more key, and a deletion two. The first put of a key also deletes number 1, where a client of 0.7.0 would write. No call has more round trips, and observers of the column hear of the head.
An import reads the heads once for each batch that has such columns, and lists each key that it overwrites. None of this was timed.

**What it leaves.** If only clients of 0.7.0 have written a key, nothing tells its columns from a user's, and imports treat them singly as before. So it is after an import without heads, until the next put.

## Counters

A fold wrote its sum into the empty column. An older dump that lacked that column brought the additions back beside their sum, and a live import took the column for changed, and left the dump's sum out.
A fold now writes into the row's first column, so it never adds one. An import can't remove later additions, as it can versions: the lines of `changes` are additions too, and look the same as a whole row.
A head would not tell them apart either, since no addition may write a shared column. The file would have to say that it has the whole row, and as of when. `ImportedRecipesTest` shows it as a known issue.

## Writes beside a running rewind

A rewind spares each column that was written after it began, and puts the others back. So a `Versions.delete` in that time left versions that the rewind brought back.
A deletion now also deletes number 0, and the rewind [asks for that](bugs/rewind-undoes-deletion-of-versions.md). Readers could have ignored such columns only in a layout that clients of 0.7.0 misread.

**Open:** a fold's sum stays beside the additions that come back. `ImportedRecipesTest` shows it as a known issue. These ways were weighed, and none was built:

| way | against |
|---|---|
| The sum says which additions it has | Python clients of 0.7.0 read all of a value as one number. |
| No fold while a rewind runs | Workers may not list sweeps, and a rewind begins before any node knows of it. |
| The rewind spares a row that was folded, as it does deleted versions | A row takes several steps. If a fold comes after the step that put the first column back, the other additions are then lost. |
| One step takes the whole row, or spares it | It should work, and is the one to try. The step must read the row at both snapshots, beyond its page. |
