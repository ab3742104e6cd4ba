# The independent check of feeds, the standby and resumed imports

A model that had written none of them used them for about fifteen minutes, with real processes on six cores of one machine. Each row is one run unless it says otherwise.

| what was done | what was seen |
|---|---|
| Python put and deleted keys for 70 s. A node was killed on each side, and the standby gained one and had one paused. Two Python readers, one of them set to use a link agent, scanned the standby and kept copies from its changes. | All 77 scans equalled the source at their timestamps, and the copies. |
| Meanwhile a Python reader of a feed left out two fifths of its acknowledgements. | Its copy equalled the source after all 34 batches. |
| Meanwhile three importers with `--part` were killed, and run again with `--resume`. | The 40,000 keys at both sites equalled the file. No importer had saved a place, so each began at the first line. |
| An observer was dropped and defined on another prefix, again and again for 12 s. Then two of the standby's four nodes were lost, and it was recovered and promoted. | It stopped and said why. Afterwards its 81,268 keys, its observer and its count of 10 notifications equalled the source's. |
| `standby start` with the source's `client` certificate | It failed and named the certificate that it needs. A second `start` with `admin` worked. |
| `changes --feed` into a pipe that nobody reads | [Lines were lost](bugs/feed-acknowledges-piped-lines.md). Fixed. |
| Values of 8 MiB, and a standby with 512 MiB a node | [All its nodes died](bugs/standby-pages-exhaust-heap.md). Fixed. A promotion right after such a burst then took 7.4 s, and all 80 values equalled the source's at its snapshot. |
| `import --resume` after a recovery | [Lines were skipped](bugs/resumed-import-skips-lost-keys.md). Fixed. |
| Four Java threads read the standby's changes from cursor to cursor, while that observer changed. | Many calls failed with two errors, [fixed since](bugs/standby-snapshots-go-back.md). |

The causes of those errors are from the code alone. A client numbers a batch of timestamps from the standby's snapshot on, so a later snapshot can have a lower number than a cursor.
And a change of observers gives up a round, after which a node with an old table still offers a snapshot that the buckets refuse.

Not checked: a full disk, a feed's limits, dying workers, a recovery of the source, and any delay between the sites. Both sides split under an import before the comparisons began, not during them.
