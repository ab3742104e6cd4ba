# A node that missed many splits never catches up

**Group.** Work starved, or waited in a circle.

**Found by** seeds that were biased towards long absences, twice and independently. It came with [the fix for a child's last copy](snapshot-drops-childs-last-copy.md), and was in no release.

**How it showed.** A node had missed 63 splits, and refused every snapshot for good. The other two had restarted, so the buckets had no quorum either.

**Cause.** The parent's offer is refused while the node asks whether the children have sound copies, and the children's offers are refused until the parent's is taken. Each refusal sends an offer to
the end of its sender's queue. The answers were forgotten after ten election periods, and a long queue takes longer than that.

**Fix.** Answers last for twice the time between the last two offers, if that is longer. So the third offer is taken as a rule, and one long interruption still makes the node ask afresh.

| option | against it |
|---|---|
| Keep answers until they are used | An offer may be put off for days by damage, which is when an old answer is least true. |
| Keep asking between offers | Every answer costs a reading of a bucket, and hundreds may be waiting. |
| Leave the offer unanswered meanwhile | The sender repeats it only five times, which is less than a large bucket's reading. |

**Sibling.** The node that was asked dropped the question after one election period, even in the middle of its reading. A large bucket was then vouched for only if the next offer came within a minute.

**Tests.** `MendFaultsTest.aReplicaThatMissedSplitsCatchesUpHoweverSeldomItsOfferComes` and `aQuestionAboutACopyOutlastsItsReading`.
