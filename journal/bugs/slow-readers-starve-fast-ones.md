# Slow readers held up a fast one's answers (partly open)

**Group.** Work starved, or waited in a circle.

**Found by** a model tester, on real processes.

**How it showed.** Six clients behind 4 Mbit/s fetched 8 MB each from a node of 512 MiB. A local get of 300 KB waited 27 s.

**Cause.** Answers on their way fill the room that all clients share. Only those up to 256 KiB could use [the spare](paused-readers-hold-up-answers.md).

**Fix.** A larger one that has waited 100 ms may use it too, if it leaves as much as it takes. So the smallest still find some. The command now takes 1 to 2 s, as without slow readers.

**Test.** `AnswerFlowTest.smallerAnswersPassThoseOfSlowReadersAndLeaveRoomForSmallerStill`.

**Cost.** The bound on memory is as it was.

**Still open** for answers over about 1 MiB, and behind enough slow readers of answers that are no larger: `AnswerFlowTest.aVeryLargeAnswerDoesNotWaitForSlowReaders` is expected to fail.
A value is one frame, and keeps its memory until it has left. To close slow connections would keep those clients from ever getting it. A cure needs values that are sent in parts, which was not tried.
