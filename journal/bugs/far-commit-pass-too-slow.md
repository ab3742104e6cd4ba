# After a far commit, a large node kept deleted names too long, unseen

**Group.** Disk space was not counted or not freed.

**Found by** a model, from the arithmetic in [far commits](../far-commits.md).

**Cause.** On such a node the floor rises only after a pass over all tables. That read 8 MiB a call however large they were: over three hours for 100 GB. Health looked only at erasure's own round, which was on time with an old floor.

**Fix.** A pass that is still running when the next is due reads 64 MiB a call, as a late step of erasure does. If the floor is more than an eighth of `erase-millis` behind all the same, health fails.
It stays so until a whole round has begun after the floor caught up, since only then are the names gone.

**Test.** In `ErasureTest`, `aPassAfterAFarCommitHurriesOnALargeNode` and `erasureIsLateFromASlowPassAfterAFarCommitUntilTheNextRoundEnds`. Each failed without its half of the fix.
They stand in for a large node with 30 MB and one call an hour. No node of 100 GB was tried.

**Not covered.** A restart begins the pass and its time anew.
