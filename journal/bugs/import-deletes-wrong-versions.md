# An import deleted too many versions, or too few

**Group.** A stale or partial view was trusted.

**Found by** a model tester, on real processes, before any release had it.

| what happened | cause | fix |
|---|---|---|
| An import stopped at a bad line within a key, and had deleted the newer versions that its file had too. | The batch's highest version was taken for the file's. | The file's [head](../newest-version.md) counts, if the version that it names is stored. |
| A worker put once more during an undo. No later import removed that. | The import spared the version, but left a head that named a lower one. | The head names the highest that was spared. |
| Undoing 297,000 versions took 110 s on a crowded machine. Over 100,000 in one batch broke the limit of a transaction, as a test showed. | It fetched each to learn its age, and batches are sized by their lines. | A worker's head tells the age of all up to its number. A batch that is too large is halved. |

**Tests.** `ImportedRecipesTest`.

**What it leaves.** An import that stops within a key still lacks that key's newer versions until it is resumed, if its file has no head, or is newer than the table.
