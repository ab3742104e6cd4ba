# Two old disks of three lost commits unnoticed

**Group.** A record was missing or forgotten.

**Found by** reasoning, and [known since 0.3.0](two-old-disks-or-a-second-restart.md). A model that reviewed 0.5.0 saw that most cases have a witness.

**How it showed.** A and B committed a write while C was down, and returned with old copies. The three served the older value.

**Cause.** A start's number comes from the clock, and nothing else told a peer how far a folder had got.

**Fix.** [Nodes catch old copies](../old-copies.md) by what they have heard from the folder since. Both then count as emptied, and the bucket waits for the true disks or a recovery.

**Tests.** `OldCopiesTest.twoOldCopiesOfThreeWaitForTheTrueDisks`, and the planted bug `old-copy-passes`.

**What stays.** Copies from after the last that any running node heard or logged. That is [a limit](../marks.md#what-is-left).
