
## Found by reading the node against the promises

- **A broken clock could end the cluster.** One wall-clock reading past the year 2109 on the oracle's leader committed a
  ceiling above every valid timestamp, and a smaller jump ahead made all history too old at once. Readings past 2100
  are now ignored, and retention counts time that passes.
- **A group that had moved away could be revived.** A member that missed the move could be elected by two former members
  whose disks had since been replaced, and fill them from its stale copy. A node now refuses a snapshot from a
  configuration that the table shows to be over.
