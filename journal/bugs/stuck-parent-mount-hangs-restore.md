# A chain's restore hangs on one node's mount of an earlier link (open)

**Found by** a model tester, on the fixes for 0.3.0.

**How it showed.** The restore stood still for the 120 s that it was watched, and named no node.

**Cause.** `FolderWatch` probes only the newest link's folder.

**Fix.** None yet.

**Test.** `known-issues/members/stuck-parent-mount-hangs-restore.sh`, which is expected to fail.

**Cost.** None.
