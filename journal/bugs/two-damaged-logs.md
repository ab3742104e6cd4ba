# Two shortened logs of five lose commits

**Group.** Two cases were taken for one.

**Found by** a model tester, on 0.3.0.

**How it showed.** Nodes 4 and 5 of five replicas were down during some commits. Then 1 and 2 lost the newest file of their logs, and all but 3 started.
1,000 of 4,000 acknowledged keys were gone, also after 3 had returned with them.

**Cause.** As in [log-file-missing](log-file-missing.md). The two disks counted as intact, and the restart rule allows for only one that has forgotten.

**Fix.** The same. Both nodes now find the damage and start as emptied disks, which are never part of a majority. `Quorum` is unchanged.

**Test.** `SpoiledFilesTest`, as there. On real processes no key was ever absent, and all 4,000 were read once node 3 was back.

**Cost.** A second sync for each batch, and a new file in disk format 4. [The design](../log-end.md) has the figures.

A whole folder that is put back to an earlier state takes its mark along, and nothing on that node can show it. Two such disks remain beyond the promise.
