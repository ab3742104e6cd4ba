# The oracle is handed back to a node whose link is about to clog

**Group.** A stale or partial view was trusted.

**Found by** a run for [laggards](../laggards.md), which stalled for 17 s where 15 are allowed. It was not tried on real processes. Nothing was lost.

**Cause.** A node returned behind a slow link, and was sent a bucket's snapshot as a learner. It was soon current in the oracle's small group, and got that back 3.6 s after its start. Requests for timestamps then queued on its link, until it gave the oracle up 12 s later.

**Fix.** A leader hands nothing back to a node that some leader calls far behind. That alone changed nothing, since only voters' debts were guessed. Now learners' are too.
Hand-overs that the table orders don't wait for this, or the moves to a new node would hold each other up. The guess goes by a bucket's live data, so buckets smaller than a batch hold nothing back, however many old versions they have.

**Test.** `LaggardTest.theOracleIsNotHandedBackToANodeThatReturnsFarBehind`.
