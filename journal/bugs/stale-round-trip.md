# A long round trip was never forgotten

**Group.** A stale or partial view was trusted.

**Found by** seeds 5979 and 9612, two of 12,000, just after waits had begun to [grow with slow links](../slow-pace.md).

**How it showed.** After a recovery, buckets stayed at one replica for over a minute on a fast cluster. Their possible hosts were shunned for twice the patience of a move, and that had grown from 3 s to 39.

**Cause.** A peer's round trip and its disk's pace shared one time of last news. A peer that sends beats but gets none has nothing to echo, so it went on renewing its entry
and never replaced the 1.6 s that a fault had left there. The allowance of 3 s was still there 70 s after the last fault.

**Wrong guess.** That the shunning itself was at fault, and had been so before. The allowance in the nodes' reports showed otherwise.

**Fix.** The round trip has a time of its own, and is forgotten after 10 s.

**Test.** `PaceTest`, which failed before, and both seeds.
