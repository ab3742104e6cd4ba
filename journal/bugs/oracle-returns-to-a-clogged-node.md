# The oracle is handed back to a node whose link is about to clog

**Open.** **Found by** a run for [laggards](../laggards.md), which stalled for 17 s where 15 are allowed. It was not tried on real processes. Nothing was lost.

**Cause.** A node returned behind a slow link, and was sent a bucket's snapshot as a learner. It was soon current in the oracle's small group, and got that back 3.6 s after its start. Requests for timestamps then queued on its link, until it gave the oracle up 12 s later.

**Fix,** in [a patch](../laggards-hand-back.patch). A fit leader hands nothing back to a node that some leader calls far behind. That alone changed nothing, since only voters' debts were guessed. With learners' too, the run passes.
It changes when groups are handed back after any return, and has not had the whole suite yet.

**Test.** `LaggardTest.theOracleIsNotHandedBackToANodeThatReturnsFarBehind` is expected to fail.
