# A limited client changed another team's key through a combiner

**Group.** Two cases were taken for one.

**Found by** the [check of sharing](../independent-check-sharing.md), on five real nodes.

**How it showed.** A certificate for `score:` and `combiner:in:`, as the manual advises, added 1,000 to `secret:balance` with `Combiner.add`. A worker with all rights folded that.

**Cause.** Nodes checked the key that is written. A combiner's record names other keys in its value, and somebody else writes those.

**Fix.** For a queue's rows, `RequestGuard` unpacks the value, and checks each key in it. One that is no record is refused too, since it would stop the folds.
That is the only place where a node looks into a value. A check in `Combiner.add` would have been needed in each language, and a plain `put` or an import would pass it.

**What is left.** Those who share a combiner can read and delete each other's queued additions, since they may write its rows.

**Test.** `LimitedClientsTest.aCombinerAddsOnlyToRowsThatTheAdderMayWrite`.
