# Sound processes are set aside, one after another

**Group.** Two cases were taken for one.

**Found by** a model tester, in the simulator, before the release. Each of seven machines paused at random, for 4 to 11% of its time. Leaders changed hands 84 to 157 times in two minutes, for nothing. Nothing was lost.

**Cause.** [A process was compared](../prompt-leaders.md) with the median of one moment, which is 0 when pauses are brief. That median had other flaws too:

| flaw | effect |
|---|---|
| It counted relays, control nodes and nodes that nobody had probed | With equally slow disks, one storage node was blamed. With crowded ones, all three were. |
| Nodes of 0.6.0 report no stillness | On crowded machines, the first upgraded node was blamed. |
| A report counted for as long as it was the latest | Two pauses passed for three. |
| A report was dated by the pass before it | Above 2,500 loops, passes are so rare that every report seemed stale, and nobody was judged. |

Each false verdict doubled the probation. Once that was over 5 minutes, one more bad second had the node's data moved.

**Fix.** A process must also be worse than the usual one's recent worst. The usual one keeps buckets, and has been probed. Stillness is counted by reports, and late ticks show a crowded cluster too.
The 5 minutes begin anew after a node has kept up for 20 s.

| pauses of up to, ms | mean gap, ms | hand-overs in two minutes: before the quick verdicts | with them | now |
|--:|--:|--:|--:|--:|
| 60 | 300 | 0 | 89 | 0 |
| 80 | 800 | 0 | 84 | 0 |
| 150 | 600 | 0 | 157 | 0 |
| 300 | 1,500 | 13 | 108 | 34 |

One seed each. The price is that among such machines, a pausing node that is no worse than their bad moments is found only [after some seconds](pausing-process-finds-no-place.md).

**Tests.** `PromptLeadersTest.pausesThatAllMachinesHaveNowAndThenMoveNoLeader`, and `LateProcessesTest`. Only the latter catches the plant `common-pauses-are-chased`, which takes away just the recent worst. So the table shows the fixes together.
