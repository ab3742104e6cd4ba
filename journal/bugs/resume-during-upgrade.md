# An old node resumes a newer backup

**Group.** Two releases met.

**Found by** a model tester, on 0.3.0.

**How it showed.** In a mixed cluster, `backup --resume` called a sound file damaged whenever a node of 0.2.0 directed it.

**Cause.** The command picked any node as the director, also to take over from a silent one. An old one adopts files that it can't read.

**Fix.** Only the newest of the nodes that are up direct, and a take-over never goes to an older one. `--resume` needs a director of level 4.

**Test.** `OldNodesTest.onlyTheNewestNodesDirectABackup` and `noOlderNodeResumesABackup`: without the fix, old nodes got the errand.

**Cost.** If the only upgraded node dies during a backup, the command fails. This release's command can't have nodes of 0.3.0 resume one.
