# A move waited for ever behind a voter of the same process

**Group.** A rule missed a path or another feature.

**Found by** seeds 3023 and 10775, two of 12,000, with [several loops](../loops.md) in a process.

**How it showed.** The oracle served, but never reached the nodes that the table named. Its voters were 3, 7, 9, 11 and 13, with 10 as a learner, and 9 and 10 were one process.

**Cause.** An abandoned move had left 9 as a voter, which the control group did not know. The leader promotes no sibling of a voter, and removed voters only once no learner was left.

**Fix.** If every learner waits for a sibling, an unwanted one of those voters goes first.

**Test.** Seed 3023, which failed before. There is no scripted test, so a change in timing can take that cover away.

**Since then** a learner waits for no sibling, but [shares its vote](../shared-votes.md). By reading, that also covers a group of three voters.
