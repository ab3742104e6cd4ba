# One node's stuck mount hangs a backup or restore

**Group.** A deadline was missing or wrong.

**Found by** a model tester, while 0.4.0 was being made.

**How it showed.** One node's opens in the shared folder blocked. The node still answered, so its parts were never handed on, and the command waited for ever.

**Cause.** Nothing that is done in a folder had a deadline.

**Fix.** While an errand stands still, `FolderWatch` makes a quick call to the folder beside it. If that has no answer for 30 s, the node gives the errand up, and others do its share.
A deadline on the work's own calls lost, since a sync may rightly take minutes.

**Test.** `FolderWatchTest`: without the watch the work never returned.

**Cost.** A second thread for each errand in a folder. If the folder hangs for every node, the command ends with a refusal that says so, and exit 2.
