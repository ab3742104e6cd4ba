# Seeds that fail and have no fix

**Open.** None of these shows a loss or a wrong answer. A change of the code can change what a seed does. The first ran just before 2a61d92d, with its fix, the next four between that and 2264f4c9, and 8058 at 2264f4c9.

| seed | what happens |
|---|---|
| 90547 | One node has a full disk and a clock that jumps, and a feed ends as too old. By reading, its ten minutes of notice go by the time of day. |
| 110605 | A bucket is still changing after 60 s. Not traced. |
| 123189 | A bucket of four voters waits under the restart rule. Not traced. |
| 137499 | A call fails with "node 4 has yet to get the newest table". Not traced. |
| 137877 | A pre-vote is granted in a run without faults. Not traced. |
| 8058 | A recovery stands still while it ends the transactions that began before it. Not traced. |
| 15903 | At bebfdbd7, a feed ends as too old after 14 s, among full disks and clocks that jump. It looks like 90547. Not traced. |

See also [slow disks](quorum-needs-slow-disk.md).

## Seeds 0 to 99,999

At bebfdbd7, 29 failed. Three were one wrong answer (2776, 17826, 66556), which 0307e829 fixed. Six more have been fixed since (26858, 30778, 43664, 45803, 57724, 61049). Beyond those in the table, these made no progress:

| seeds | what did not happen |
|---|---|
| 6258, 26985, 27422, 29133, 48265, 96626 | Some groups had no leader for 300 s. |
| 11026, 15916, 25746, 36705, 97169 | A client was still waiting after 60 s. |
| 15608, 96218 | A node did not join. |
| 15318; 16403 | Observers did not finish; a sweep did not end. |

Tests for eight known issues were written too late for a whole run of CI. They [run since 0.6.0](../changed-tests.md#tests-that-were-only-in-patches).

## After the fixes of crashes and hangs

Of 3,000 seeds at a9fcb447 none failed, and of 6,000 at 3d31decd one. In 9101699 a node was caught as an old copy though no disk was put back.
It had told of its batch 30, crashed, had a bit flipped while it was down, and came back with 29. So the accusation was true. By reading, the simulated log takes a flipped only batch for a torn write, and the check does not count that as a rollback. The check is unchanged.
