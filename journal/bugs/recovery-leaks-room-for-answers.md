# After a recovery, a node sent no large answer any more

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on five real nodes.

**How it showed.** Python clients read large values from sound buckets during a recovery. From then on, gets of 300 KB and `export` timed out at one node, while `status --check` passed.

**Cause.** `AnswerFlow` reserves room for an answer that it has held back, and serves its request again. Only that request's answer ended the reservation. A recovery drops a coordinator's steps without any.

**Fix.** A reservation ends after 10 s. To answer the dropped steps would have cured only this way of losing a request.

**Test.** `OutboxTest.aHeldRequestThatIsNeverAnsweredKeepsItsRoomOnlyForAWhile`, which failed without the fix.

**Cost.** A large answer whose second read takes over 10 s may wait, and be read, once more.
