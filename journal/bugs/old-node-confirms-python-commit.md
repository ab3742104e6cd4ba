# An old node confirms a Python commit

**Group.** Two releases met.

**Found by** a model tester, on 0.3.0.

**How it showed.** During an upgrade from 0.1.0, 20 commits through a node that was not yet upgraded were confirmed, and none was stored.

**Cause.** 0.1.0 takes an unknown operation for a ping, and answers OK. The Python client took that for a commit, an empty listing or an outcome.

**Fix.** `Connection` turns every OK in a frame from a node below level 3 into a refusal. The Python client of 0.3.0 and the nodes of 0.1.0 stay as they are, so that pair still has the bug.

**Test.** `test_old_nodes.py`: without the fix the commit returned. On real processes the store is now refused when it opens.

**Cost.** One comparison for each answer. Not measured.
