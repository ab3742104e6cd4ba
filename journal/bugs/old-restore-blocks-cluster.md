# An old restore blocks a new cluster

**Group.** Two releases met.

**Found by** a model tester, on 0.3.0.

**How it showed.** The `restore` of 0.2.0 failed on a newer cluster, and left its mark. The cluster was then refused as not empty.

**Cause.** That command first writes a reserved row, and then sends loads in a form that newer nodes refuse.

**Fix.** Nodes refuse the mark, so the old command fails before it has changed anything, and says which command to use. Taking the old loads again lost: they bypass the restore's job.
`restore --abandon` removes [a mark that is there already](upgrade-forgets-unfinished-restore.md).

**Test.** `OldReleaseTest.theRestoreOfAnOldCommandIsRefusedAtItsFirstWrite`: without the fix the mark was locked.

**Cost.** None. The old command still can't restore into a newer cluster.
