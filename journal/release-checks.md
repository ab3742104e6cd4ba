# Checks before 0.5.0

A model ran these on 30fd3a53, unless another commit is named. The machine's load was 45 to 95 on 32 cores, so the times are upper bounds.

## The testers' scripts

Model testers left a script on real processes for each bug that they had found. Of 142, 132 were right, in 27 minutes. None of the others showed a new loss or wrong answer.

| script | now | on 0.4.0 | why | in its place |
|---|---|---|---|---|
| `full-follower-overrun`, `recovery-drops-observer` | wrong | known to be wrong | They are [known issues](../README.md#known-issues). | `bin/test-known-issues` |
| `hot-row-sets-nodes-aside` | wrong, twice | not run | It was the crowded cores, and not the row. Later, with a core for each node and one for the readers, two runs set no node aside. With another busy cluster on those four cores, nodes were set aside 5 times, and 8 times when the readers read different rows. Their logs said that they stood still for most of the time, or ran for a quarter of it, which is what the rule is for. The simulator set none aside, with a row of 200 readers on nodes that were paused half of the time, for up to 5, 15 or 40 ms. | `LoadOrSicknessTest.aHotRowStaysWhereItIsAndIsNamedAndTheOtherLeadersLeave` |
| `example-stuck-on-many-copies` | too slow, then right on 6615769e's code | not run | It had parsed 43,000 of 50,100 pages at its limit. | |
| `flipped-bit-loses-commit` | not reached | right | It takes format 5's parity flag for the sign of a length. A copy that masks the flag was right. | `SegmentedLogTest.aFlippedBitInEveryBatchCostsNothing` |
| `damaged-blocks-refill` | not reached | the same | A flipped value no longer moves the folder to `damaged/`. A copy that deletes the log was right five times of six. In the other it saw no report of the damage in 30 s, and kept no logs. | `RefillRoomTest` |
| `two-damaged-logs` | not reached | the same | No key is absent, but two emptied and three restarted replicas wait, by the restart rule. A copy that runs the advised `node trust --all` read all 4,000. | `SpoiledFilesTest` |
| `advice-dead-end-snapshot` | wrong | the same | Its throttled snapshot outlasts its last wait of 10 s. A copy with 60 s was right. | [Its test](bugs/advice-dead-end-snapshot.md) |
| `late-drain-undoes-undrain` | not reached | the same | No copy of the order is overtaken. Its proxy waits for bytes from before orders had stamps, which is the likely reason. | [Its test](bugs/late-drain-undoes-undrain.md) |
| `two-nodes-get-one-id` | not reached | the same | It waits for a join that the fix refuses. | [Its test](bugs/two-nodes-get-one-id.md) |

I first took `two-damaged-logs` for a regression of the new quorum rule. The run on 0.4.0 showed that it is none.

## The upgrade

`bin/upgrade-test` now also runs the old release's Python client, and checks its history. From 0.4.0 it passed, with 5,091 commits and 25,629 checked reads from Python.

The old `chaos` ends by waiting for health and comparing all replicas, so a node that was killed just then failed it. Longer loads had only made that rarer.
Now a node is killed only while the loads have over 15 s left. Otherwise they are awaited and begun again, as happened twice in that run. So they last 90 s again, not 180.

## The rest

| check | result |
|---|---|
| `bin/power-loss` | Passed: 12 cuts, 54,482 reads and 462,417 checks of the crawl |
| `bin/lhstore demo`, fresh clone, two shared cores | Passed in 112 s with its build |
| `bin/test --quick` there | Passed in 14 minutes, with 431 s of CPU. That is 3.6 minutes of two cores. |
| `bin/test` there, on 7d47be1a | 64 minutes. Only that commit's cycle of packages failed, so it did not go on to Python. |
| The archive's demo, with the machine's JDKs hidden | Passed in 57 s |
| JUnit on Java 17, and pytest after an install from a git URL | Passed from outside projects, against the archive |
