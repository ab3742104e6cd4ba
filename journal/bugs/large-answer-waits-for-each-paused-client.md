# A large answer waited for each paused client

**Group.** Work starved, or waited in a circle.

**Found by** a model, before 0.5.0, whose known issues listed it.

**How it showed.** An answer over 256 KiB waited about 2 s for each paused client that had asked the same node for many MiB.

**Cause.** Clients took turns at the room for answers, and each paused one filled it until its connection was ended.

**Fix.** Every other time, the client that waits for the fewest bytes goes first. The other times go by turns, so none starves.

**Test.** `AnswerFlowTest.aClientThatReadsDoesNotWaitForEachPausedOneInTurn`. It was not run on real nodes.

**Cost.** None was measured. A client that waits for more bytes than the paused ones do still takes its turn among them.
