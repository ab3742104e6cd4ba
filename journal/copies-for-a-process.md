# Copies yield to a process's commits

A model made the design and the runs. This follows [the pace of repair and growth](copy-pace.md) and [its bug](bugs/new-node-triples-p99.md).

## The problem

Each loop paced its own copies by its own locks. A loop that led little copied at full speed, on the disk and cores that its siblings' commits need. And the least rate of 4 MiB/s could by itself double the wait on a nearly full node.

## What was built

Only the first change was [kept](#open). The others and their tests are in the history.

| change | why | its test |
|---|---|---|
| One `CopyRegulator` for a process, in place of one for each loop | All loops' locks count, and the loops that copy share its rate. | `soDoesOneWhoseWritersAreOnAnotherLoop` |
| A move that can wait goes down to 1 MiB/s | Only a repair or a drain has a deadline. Those keep their 4 MiB/s and their quick rise. | `theLeastRateDoesNotDoubleTheWait` |
| Such a move's rate grows by a quarter in a second, and not twofold | The harm shows about a second late, so the rate swung: see below. | `aMoveDoesNotOvershootThoughItsHarmShowsLate` |
| A new node takes its usual wait from its first sender | It has never led without copies, so it learned their harm as usual. | `aNewNodeDoesNotTakeTheHarmOfItsFillingForUsual` |

| not built | why |
|---|---|
| Siblings tell each other their waits in frames | It needs their bytes and their shares too, which one locked object gives at a call a tick. |
| Copies rest for a window in each second, to measure the usual wait | All senders would have to rest together, and flushes outlast a rest. |
| Pacing the reading ahead of a slow copy, and the entries after a copy | No trace has yet shown that they matter. |

## On real processes

An eighth node joined seven, each with two loops on two cores of a quiet machine. 400 clients made direct commits at 40% of a closed loop's rate, and it took 470 MB. Three runs each, in turn:

| | calm p99, ms | while it filled | seconds |
|---|---|---|---|
| As it was | 50, 39, 46 | 123, 100, 85 | 19, 20, 21 |
| Only the first two changes | 62, 43, 68 | 196, 141, 131 | 25, 20, 23 |

**We had guessed that those two would be enough, and they gained nothing there.** All senders together went from 8 MB/s to 50 or 75 and back, twice in each run. Most seconds under 25 MB/s had a p99 near the calm one, and those above 35 had up to five times as much.
The other two changes came from that. Some runs also had 144 to 251 ms in the first two seconds, at 3 to 15 MB/s. No pace explains that. Code that runs for the first time might.

## Open

The same experiment then ran with all four changes, and an [allowance for noise](bugs/copies-stay-at-least-rate.md) without which a move could stay at its least rate:

| | calm p99, ms | while it filled | seconds |
|---|---|---|---|
| As it was | 49, 47, 63 | 92, 139, 162 | 18, 20, 20 |
| All changes | 51, 48, 89 | 126, 216, 117 | 25, 26, 26 |

The rate no longer swung, but p99 was no better and the filling took a third longer. So the gentle pace and the sender's usual wait were taken out. One regulator for a process stays, though only the simulator shows its gain.

**The aim is missed.** The worst seconds, of 189 to 342 ms, came at 14 to 27 MB/s, while the new node was taking over its first buckets. The entries after a copy, and hand-overs to a cold node, are still not paced.
In one run on crowded cores, a repair raised p99 from 49 to 243 ms.
