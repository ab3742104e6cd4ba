# A sync that failed for lack of room was blamed on another node

**Group.** A report or advice was wrong.

**Found by** a model tester, on real processes, with a preloaded library that fails one `fdatasync`.

**How it showed.** The node logged "starting again", and exited with 3: its folder was "in use by another lhstore node". No data was lost.

**Cause.** `NodeServer.run` booted again after any lack of room. That was meant for a reopening that finds none. After a failure while it served, the folders were still open, and the second boot met the first one's lock.

**Fix.** Only the opening is tried again. A failed sync ends the process with its own reason, as the runbook says.

**Test.** `PassingDiskFaultsTest.aSyncThatFailsForLackOfRoomEndsTheNodeWithThatReason`.
