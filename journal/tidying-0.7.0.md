# Tidying for 0.7.0

## The simulator's tests

183 files stood in one package. There are now 20 packages by subject, and `script` has the words in which they are written. Its members, `Rescuer` and a part of `Campaign` had to become public.
The 1,285 test methods and their annotations are the same before and after, by the class files.

The quick tier takes the tag `quick`. Four modules have only fast tests, and say so in their pom, since a tag on each of their classes would be forgotten on the next one.

## The index of bugs

Each file names its group, and `bin/index-bugs` writes the index. A lint that demands a current index was rejected: every two changes that add a bug would conflict in its counts. So the index can lag until the script is run.

## What 0.2.0 left unfinished

Each request asked whether the table had the mark of a half-done restore, and whether a recovery had left the bucket empty. `Gate` now asks once, when a tenure begins, and a change of the mark ends the tenure at its next heartbeat.
An empty bucket logs that it awaits its data, as before. The gain was not timed: it is a few reads of fields.

| not done | why |
|---|---|
| Turn the mark into a restore of today | To abandon that deletes its keys, but 0.2.0's can't be told from those written since. |
| Drop the refusals of old commands, such as 0.2.0's restore | Each is one comparison off the short way, and without it such a command would stop halfway. |

The request by which 0.5.0 imported is gone. Saved folders, clusters and backups of all formats open as before.

Another model checked this on three real nodes, which it killed in the middle of loading 60,000 keys:

- **A restore of 0.2.0.** After the upgrade, reads, scans, writes and backups were refused, also after a restart. `restore --abandon` then served 14,480 keys, all as in the backup. Right after the upgrade one read was answered, as with ee9e101f: [the mark had yet to be read](bugs/upgrade-forgets-unfinished-restore.md).
- **An import of 0.5.0.** The upgraded nodes had the same 12,401 keys and values that 0.5.0 found in a copy of the folders.

## Repeats

We read the product's runs of six or more lines that are the same to the letter, among a search's 200 longest finds. None is logic: they are parameter lists, such as `Rows.Query`'s, Python's overloads, fields and options.
Three pairs of simulated tests now share their steps. Others repeat theirs on purpose, so that each reads as a transcript.

## The time of CI

It took about 25 minutes on 32 cores. Maven begins a module only after the tests of all that it needs, so those of `storage`, `server`, `bench` and `cli` ran in a row, and then Python's.
`bin/test` now runs the last two beside the rest, from a copy of the sources, on 30 cores or more. The gain has not been measured. `.ci/run` says when each stage ended.

| not taken | why |
|---|---|
| More clusters at once in each module, or the known issues beside the tests | Tests with real clocks fail more often on crowded cores. |
| A second Maven in the same folder | It would compile into the classes that the first one runs. |

`SpareCoresTest` needs `ulimit -e 20` or `CAP_SYS_NICE`. CI runs as root, which has the latter, so the test is not skipped there.
