# An incremental backup of old nodes is empty

**Group.** Two releases met.

**Found by** a model tester, on 0.3.0.

**How it showed.** With leaders of 0.1.0, `backup --since` to a plain folder exited 0 with no keys, and `changes` listed nothing as complete.

**Cause.** The same empty OK as in [the Python commit](old-node-confirms-python-commit.md). Each caller checked levels by hand, and these forgot.

**Fix.** `Calls` believes no OK from a node below the operation's level. It refuses, or asks another node if the cluster has that level.
A full backup of a cluster of level 1 asks for no observers, so it can still be taken before an upgrade.

**Test.** `OldNodesTest.anEmptyAnswerIsNoListOfChanges`: without the fix nothing was thrown.

**Cost.** One table look-up for each answer. Not measured.
