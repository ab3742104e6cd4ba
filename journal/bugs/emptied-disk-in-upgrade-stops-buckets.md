# In an upgrade from 0.5.0, an emptied disk and a restart stop buckets

**Group.** Two releases met.

**Open.** **Found by** a model tester, on real processes, at 821164de. Nothing was lost.

**How it showed.** Of five nodes of 0.5.0, one returned with an empty disk and the new release. Another crashed and returned while it was being filled. Their common buckets waited for `node trust`. With all nodes on either release, they serve.

**Cause.** An upgraded, emptied replica signs its answers so that leaders of 0.5.0 don't count it. Upgraded leaders make up for that by benching it. Those of 0.5.0 bench only a node that is silent.

**Why it stays.** These ways out were weighed, and none was built:

| way out | why not |
|---|---|
| Let 0.5.0 count it | That is [the quorum that lost a commit](one-old-and-one-empty-disk-lose-commits.md): C lags while A and B commit x, A returns empty, and B with an old copy. |
| Let it count once the other two have committed since its start | It may be safe, but is a new kind of quorum for old programs alone. The replica would also need a confirmed table again. |
| Have the node fall silent until it is benched | A silent node is not filled, and 0.5.0 ends the bench at its first beat. |
| Hand the bucket to an upgraded leader | Both other replicas may run 0.5.0. |

**Advice.** The manual says to fill a new disk before that node's upgrade, and to use the new release's `lhstore`. On real processes, `node ok-to-stop` refused the second node during the fill, and after a crash the `node trust --all` that `status` named gave a healthy cluster with every row.
The `status` of 0.5.0 only says "electing a leader".

**How it ended.** Since 0.7.0 no node works beside one of 0.5.0, so the case is gone, and its test with it.

**Cost.** An operator's command, only during this upgrade.
