# A refill brought back keys that a running `delete` or a rule had taken

**Group.** A rule missed a path or another feature.

**Found by** a model, by reading. The deletion was a known issue, and the rule is its sibling.

**How it showed.** On real processes, 576,369 of 2,000,000 keys were left after a `delete` that ran from the backup to the refill. In the simulator, expired keys came back with a refill for the rule's whole time, and with a survivor until its next pass.

**Cause.** All refilled keys had one new commit. A rule that rested went on resting after a recovery.

**Fix.** [A refill gives keys different commits](../deletes-that-stay.md#a-refill-keeps-the-order-of-commits-that-sweeps-go-by) where a running sweep tells them apart. A recovery ends a rule's rest.
A backup without commits is refused if a deletion was under way and it has such keys.

**Test.** `LostSweepsFaultsTest.aDeletionThatLastsFromTheBackupUntilTheRefillTakesItsKeys`, its next three neighbours, and `UndatedBackupTest`. All fail without their fixes.
`RefillCommitsTest` has several sweeps and earlier refills. The plant is `refill-gives-one-commit`.

**Cost.** `RestorePlan.cuts`, from feature level 5. If a deletion was under way at the backup, one node reads the lost ranges' files once more before the refill. That was not timed.

**Not covered.** The keys can be read until the sweep reaches them. The check before a recovery needs no quorum, so it knows only the jobs in the table: an older deletion is found when the refill begins.
