# A sweep rested for as long as a fault had lasted

**Group.** Work starved, or waited in a circle.

Seed 179 failed with "a sweep has not ended": one bucket's part took no step for 50 s after the faults had healed, while its laps went on.

A part whose step fails rests for the time that the step took, for each unfinished part, so that the others get a turn. That counted the part itself. So by our reading, a step that had waited
out a stalled disk was followed by as long a rest, with nobody to give a turn to. Its own share of the rest is now 10 s at most. The seed passes. No other test covers it.

We first blamed the new line for batch work, which that node was not using.
