# `node ok-to-stop` counted voters that share a vote

**Group.** A quorum was miscounted.

**Found by** a model tester, soon after [moves began to share votes](../shared-votes.md).

**How it showed.** Three nodes were drained to three new ones. A bucket had five voters and three votes. The command approved an old and a new node, and their stop took two of the votes.

**Cause.** It counted voters. So did the margins of `status`, and a stalled bucket's check of whether it still needs its recovery.

**Fix.** All three count votes. Two sharers that both stay count as arrivals, since one will get its own vote. A leader now tells `status` of its shared votes.

**Tests.** In `DiagnosisTest`, `aSharedVoteStopsWithEitherOfItsVoters`, `aSharerThatWillGetItsOwnVoteMayNotStopWithItsPartner` and `sharedVotesAddNoMargin` failed without the fix. The recovery's check and the leader's report were changed by reading, and have no test of their own.

**Cost.** Some pairs of nodes are refused until a move has ended.
