# What the seeds check across a recovery

`LossCheck` had three holes. It did nothing once clean-up had begun, it saw no scan or listing, and a run whose emptied disks cost a majority never called it.

- **Clean-up.** `CleanedVersions` remembers what any replica stored. In a bucket that was never lost, that is the whole history, so the checks are as exact as without clean-up.
  In a lost bucket, such a version may have been lost or cleaned up. It counts as neither kept nor missing, and a read may have seen it.
- **Scans and listings.** Each page counts as a read of its entries, and of the absence of every other known key in its span.
- **Lost majorities.** These runs now end with an audit and `LossCheck`, and so does a disaster.

Of seeds 0 to 1,999, 422 reached the check: 215 after a lost majority, and 59 after a clean-up. They had 109,889 pages. This found no bug in the product. On later code, seeds 767 and 1825 failed by the check's own fault: it looked at the rows
while the audit's secondaries were still on their way there. It now waits for the locks to go first. The plant `recovery-scan-skips-keys` is caught by seed 2.

Still not checked: the keys of sweeps across a recovery, and observers after a lost majority or a clean-up. After a disaster the history checker is not called, so nothing there checks that a snapshot
is as new as the commits that were acknowledged before it. Only the writes that follow the recovery are held to that.
