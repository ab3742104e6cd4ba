# Paused readers held up all of a node's answers over 4 KiB

**Group.** Work starved, or waited in a circle.

**Found by.** A model tester, by reading the code. Then on real processes.

**How it showed.** Eight connections each asked a node of 512 MiB for values of 8 MiB, and read nothing. Another client's read of 10 KB took 15.7 s.

**Cause.** Two such answers fill the room that all clients share. The kernel ends a connection that takes nothing for 4 s, but then the next paused one got the room.

**Fix.** An answer of up to 256 KiB may overdraw the room a little, if its destination has nothing else under way. The read then took 27 ms. Having the node close such connections was tried, and added nothing to what the kernel does.

**Test.** `AnswerFlowTest.modestAnswersPassThoseOfClientsThatDoNotReadWithinABound`: none passed without the fix.

**Cost.** Up to 2 MiB more wait for clients. Larger answers, such as full pages of a scan, still take turns with the paused readers, and wait about 2 s for each.

**Still open** for those larger answers: `AnswerFlowTest.aClientThatReadsDoesNotWaitForEachPausedOneInTurn` is expected to fail. A node can't tell a paused
client until it has given it room. Two fixes were weighed, and not built. Paused readers of pages would fill a spare for larger answers too, and then hold up
the modest ones again. To serve the newest destination first would starve the others on a busy node.
