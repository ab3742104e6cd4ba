# One node without the shared folder stopped all restore points

**Group.** No way round a silent node or a cut link.

**Found by** a tester, a model, on real processes.

**How it showed.** One node of three restarted before its folder was mounted. No point came any more.

**Cause.** A missing folder was a refusal, which ends the whole job, and each point has a part for each node.

**Fix.** Once a continuous backup has a point, such a node sits the job out, like one whose folder is read-only. So it does when a backup is checked or restored. If no node finds a file, the job is refused as before.

It was not made the rule for every backup. A director without the mount makes the folder on its empty mount point. All others would then step back, and the backup would end well on a disk where nobody looks for it.

**Test.** `ContinuousBackupTest` gives a node both kinds of part.

**Cost.** A field in an errand. A check reports a missing file only after it has tried other nodes.
