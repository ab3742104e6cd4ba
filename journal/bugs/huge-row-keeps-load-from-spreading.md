# One huge row kept requests from spreading

**Group.** Work starved, or waited in a circle.

**Found by** a model, from public reports of other stores.

**How it showed.** With three fifths of the data in one row that nobody read, two nodes led 1 and 31 buckets. Six led 3, 4, 4, 12, 12 and 13.

**Cause.** Replicas are balanced by bytes, and no split divides a row. So the balancer moved every other bucket off that row's nodes, and leaders move only among replicas.

**Options.** Only the last was built. The others were worked out on paper.

| option | verdict |
|---|---|
| Give the share of hashes as much weight as bytes | It barely reaches half an even share, and changes the balance of every cluster. |
| Count a bucket for at most two fifths of a node's mean | In a large cluster, a node would hold up to 1.6 times the mean, to win back three nodes of 600. Disks matter more there. |
| Cap each size as it is reported | A new control leader knows few sizes at first, so it would cap ordinary buckets, and move them. |
| **Count it for at most a fifth of all other buckets** | It acts only where the idle nodes are a large part of the cluster. With three replicas, that is below 15 nodes. |

**Fix.** `Plan.discountHugeBuckets`, before each round of the balancer. A bucket always counts for up to three times what its share of the hashes would hold, so files with few buckets are unchanged. The two nodes now lead 12 and 20.

**Test.** `NodeSizesTest.aHugeRowDrivesNoRequestsOffItsNodesAndMovesEnd`, which also demands no move after a failover.

**Cost.** That row's nodes hold more bytes than the others. One whose disk gets tight takes no more buckets, as before.
