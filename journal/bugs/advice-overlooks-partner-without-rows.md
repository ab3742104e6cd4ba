# `status` waited for a snapshot that no leader could send

**Group.** A report or advice was wrong.

**Found by** simulator seed 7023057, at d5d100da.

**How it showed.** A bucket's leader had just taken a new partner, which was still getting a snapshot, and then lost its disk. The third replica had every commit, but was never elected. `status` said "waiting for a snapshot to reach node 6", and advised nothing that ended the wait.

**Cause.** An emptied disk has forgotten whether its partner had a twin. The control group can tell a candidate of the pair, so `status` asked for no operator's word. But a partner without rows is no candidate, and the third replica needs that word.

**Fix.** `status` then advises to trust the partner, as it does for a bench that the control group does not know.

**Test.** `DiagnosisTest.oneOfAPairThatNeedsASnapshotBesideItsEmptiedPartnerWaitsForTrust`, which failed without the fix. So did the seed, which passes with only this change.
