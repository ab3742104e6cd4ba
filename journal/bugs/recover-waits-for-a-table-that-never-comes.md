# `recover` waits for a table that never comes

**Group.** A stale or partial view was trusted.

**Found by** the simulator, in seed 252, during work on 0.4.0.

**How it showed.** `recover` gave up with "node 3 has yet to get the newest table", though every node had the same one.

**Cause.** A table that comes in pages may hold placements that are newer than itself. Each node had to reach their version, and no later table came.

**Fix.** A node needs only the version of the newest table that there is.

**Test.** `LossesTest.norAVersionThatOnlyALaterPageOfTheTableHas`, which fails without the fix.

**Cost.** None.
