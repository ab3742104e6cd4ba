# Mends of any size

## The problem

A [mend](mending.md) had to fit one frame and arrive in 2.8 s. What did not was cut, refused or asked for again without end, and a cut [became a verdict on the data](bugs/mend-drops-held-versions.md).

## Options

Only the last was built. The others were ruled out by cases.

| option | against it |
|---|---|
| Say "too large" in place of "damaged", and wait | The key stays unreadable until the hold ends. |
| Hand over, and take a snapshot if a page can't be whole | Beside a dead node the bucket would lose its majority, so a long history could not be mended just when it matters. One flipped bit would take room for the bucket three times: the old rows, the kept copy and the new rows. |
| Write each part as it arrives | A key's versions must be written in order, so its newer ones would have to go first. A donor that dies halfway leaves the asker with less than it had. |
| **Gather the parts, and then write them in one step** | Chosen. |

## How it works

A donor reads one export, so all parts show the same moment. It sends a part for each request, and only the last has the verdict, since an export tells its holes last.
It closes an export that nobody asks for any more.

The asker keeps 10 MiB in memory, and the rest in `spill/`. The writer reads all of it once before it removes anything, and then again to write it.
A disk that is short of room fetches the other replicas' rows in the same way, and no longer takes a cut history for a whole copy.

If no replica is whole, a donor counts for the commits between the end of its own hole and, if it is behind, the end of the asker's. The asker's own versions fill the rest, and the hole shrinks to the donor's.
A donor whose hole reaches as far [gives one value](bugs/replicas-lose-different-versions.md).

No feature level is needed. An asker of 0.5.0 sets no patience, and gets one part or `UNABLE`. A cut page from a donor of 0.5.0 is taken like any donor's with an older hole.
On real nodes with 15 MB of history, a new leader got its newest value from old donors, and an old leader got nothing from new ones. Both were whole once all were upgraded. One run of each.
Holes that 0.5.0 has left are asked for again at each start, since verdicts are not stored. They are mended if any replica still has the versions.

## What no mend can do

Two replicas whose tables have holes over the same keys and commits can't mend each other, even if they lost different keys. Take a key that B has and A lacks.

| what happened | A's lost block had | B's lost block had | right answer |
|---|---|---|---|
| It was written | the value | other keys | the value |
| It was written and deleted, and A has compacted both away | other keys | the deletion | none |

What is left on the disks is the same. A key that both have proves nothing either, since both blocks may have had its next version.
The same goes for a donor that is behind: a key that only it has was either in the lost block, or deleted and cleaned up since.
Only more redundancy helps there, which is what the [parities](mending.md#tables-repair-themselves) are. Reads there are refused, and no rows are given up.

## Costs

- The node's writes to its rows wait while a key's history is written. That was not timed, and no real run had more than 60 MB.
- A history beyond 10 MiB needs room on the disk twice, above the reserve. Without it the mend waits.
- The donor's clean-up waits for its export, as for a snapshot's.
- A mend starts again if over 32 MiB is committed to its keys while its parts arrive.
- A crash within the one step leaves a hole over all of that page's commits. If the donor was behind, the later ones must then come from another replica.
