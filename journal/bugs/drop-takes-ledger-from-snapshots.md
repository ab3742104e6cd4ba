# A drop took an old ledger out of earlier snapshots

**Group.** A record was missing or forgotten.

**Found by** a model, while looking for other causes of [a partial backlog](pending-misses-torn-snapshot.md).

**How it showed.** A folder of 0.3.0 had 400 notifications, 300 of them spilled. After the upgrade and a drop, `pending` listed 100 for a snapshot from before the drop. A backup of that snapshot reads the same listing.

**Cause.** A drop's timestamp is taken after it is applied. The ledger's pages were deleted at once, just above their last change.

**Fix.** From feature level 5, the drop remembers its pages, and they are deleted at its timestamp.

**Test.** `OldBacklogTest`, on a folder that 0.3.0 wrote with `notification-bytes=20000`. It counted 100 without the fix.

**Cost.** The pages' keys stay in memory until the drop has its timestamp.

**Not covered.** A drop before the last node has left 0.4.0. No test has a split between the drop and its timestamp.
