# An import overlooks a combiner's workers after a restart of the control group

**Group.** A stale or partial view was trusted.

**Found by** a model tester, on the guard against [imports in parts](import-of-parts-loses-additions.md).

**How it showed.** A worker ran throughout. The control node restarted, and the import of the queues passed. After the next part the numbers added up to 1,000, not 1,100, in 2 runs of 9.

**Cause.** A new leader of the control group knows no workers until they enlist again. It marks its count as partial for 3 s, but `status`, which the import used, ignores that.
A former leader answered too, though the workers may have left it.

**Fix.** The import uses `Observers.workers`, which asks until the count is whole, or fails at the timeout. A leader confirms that it leads before it answers a mere count.
The workers of a combiner that is dropped count too, since they fold as soon as anybody defines it.

**Test.** `HeadcountTest`.

**Cost.** An import with queues waits up to 3 s after the control group has a new leader. A count takes a round of that group.
