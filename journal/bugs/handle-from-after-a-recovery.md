# A handle from after a recovery was called another cluster's

**Group.** Two cases were taken for one.

**Found by** the simulator: seed 121700 on 411215b8, during work on 0.4.0.

**How it showed.** A second recovery had just begun. A new client asked about a commit of its generation, and reached a node that was still in the one before. `outcome` said that the handle was from another cluster, so that it couldn't tell.

**Cause.** A handle names only its generation, by a random number. A node that has not heard of it can't tell it from another cluster's.

**Fix.** The refusal is right, since that side must not answer. Its text and the manual now give this reason too. To tell the cases apart, a handle would have to name the first generation as well, which was not tried.

**Test.** None. The simulator still takes this refusal for a failure.

**Cost.** None.
