# A follower's earlier answer used up a hot row's haste

**Group.** Two cases were taken for one.

**Found by** a model, which read how an urgent request's replication skips the gap between writes.

**How it showed.** Only as time: a tenth of [a hot row's round](../where-the-time-goes.md#what-was-changed) in the simulator.

**Cause.** The group's next message was taken for the awaited one. On a busy follower it often acknowledges earlier entries, whose sync had begun.

**Fix.** The mark lasts until the urgent entry is acknowledged.

**Test.** `HasteTest`.
