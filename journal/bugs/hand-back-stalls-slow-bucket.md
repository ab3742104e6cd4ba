# On slow disks, a bucket's return to its preferred leader stalled it

**Group.** Work starved, or waited in a circle.

**Found by** `SlowClusterFaultsTest.aSweepEnds`, when another change gave its seed a new course.

**How it showed.** With log batches of about 3 s, a sweep of ten keys took over a minute. Two buckets were done in 9 s, and the other two in 33 and 43.

**Cause.** Those two were handed back to their preferred leaders meanwhile, which takes some seven syncs in a row. Only the oracle was spared that.

**Fix.** No group is handed back while it is that slow. A move that the table orders still goes on. That [kept the balancers away](slow-bucket-is-never-handed-back.md), so a bucket's return is now only put off.

**Test.** That one, unchanged.

**Cost.** Leaders may stay unevenly spread while disks or links are slow.
