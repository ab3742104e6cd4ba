# Copies stay at the least rate, though they must end or do no harm

**Group.** Work starved, or waited in a circle.

**Found by** a model tester, by reading and with the regulator alone, before the release.

**Cause.** [A move's rate](../copies-for-a-process.md) rises by at most 6% in a window, and falls by up to 30%. So waits that varied by themselves drove it down to 1 MiB/s, at which a node of 200 GB takes over two days to fill.
And a copy counted as a repair only if a replica's node was down or drained. One that replaced a replica on a full, stuck or very slow disk went as gently as a move.

**Fix.** A move's tolerance grows with the usual difference between two windows. A copy is a repair unless all the group's nodes are sound and stay.

Mean MiB/s over ten minutes, of 100 that the sender could do. Each window's mean squared wait is multiplied by a log-normal number.

| deviation of its logarithm | a harmless copy: before | now | one that doubles the wait at 20 MiB/s: before | now |
|--:|--:|--:|--:|--:|
| 0 | 97 | 97 | 6.4 | 6.4 |
| 0.6 | 89 | 96 | 2.3 | 7.9 |
| 1 | 1.3 | 93 | 1.2 | 5.9 |
| 1.5 | 1.1 | 76 | 1.1 | 3.6 |

**Later** the gentle pace [gained nothing on real processes](../copies-for-a-process.md#open), and was taken out with this fix and its tests. All copies have a repair's pace again.
