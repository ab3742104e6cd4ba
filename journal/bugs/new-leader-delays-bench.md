# A hand-over delayed the bench of a dead node

**Group.** A deadline was missing or wrong.

**Found by** `lhstore chaos`, at 631a9c6c, after 17 minutes on crowded cores.

**How it showed.** A node was killed, and all others restarted 4 s later. One bucket of over 230 then waited for the dead node, though the manual promises a bench after 3 s. No answer was wrong.

**Cause.** The bucket had been handed over 3.0 s after the death. A leader benched only a replica that it had itself not heard for two election times, and a new leader began that count anew. The logs show the hand-over and no bench. The simulator shows the rest.

**Fix.** A replica that has never answered this leader needs only the node's own evidence, which the manual states: no beats, and an ended process or a long silence. The quorums are unchanged.

**Test.** `BenchEvidenceTest.aNewLeaderDoesNotCountADeadNodesSilenceAnew` failed without the fix.

**Cost.** None.
