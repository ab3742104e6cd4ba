# A dead leader's last append delayed its bucket's election

**Group.** Late, repeated or concurrent work.

**Found by** `LongestWaitTest.forAnUpdateWhileEachNodeIsKilledInTurn`, once [earlier benches](../release.md) had shifted its timing. Nothing was lost.

**How it showed.** After a leader was killed, two of its buckets elected 0.36 and 0.47 s later, and the others within 4 ms.

**Cause.** A follower learned that the connection was reset, and then read an append that was still on its way. It so had a leader again, and ignored pre-votes for half an election time. Later refusals were dropped as old news.

**Fix.** A refusal counts again if the node has been heard since the last one. The answer to that append causes one.

**Test.** That test, whose seed has the case on this commit only. None scripts it.
