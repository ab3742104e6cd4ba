# `restore monday` loaded Sunday's backup

**Group.** Two cases were taken for one.

**Found by** a model tester. `restore sunday` was interrupted, and `restore monday`, the next link of that chain, exited with 0 and Sunday's data. It needed no fault.

**Cause.** It came with [the fix that lets a chain's restore be joined](chain-restore-cannot-be-joined.md): any place that had the running job's point joined it, and a chain has all its earlier links.

**Fix.** A chain joins an earlier link's restore only if that was begun from the same place. A copy of the same backup elsewhere still joins, since it means the same point anyway. Anything else is refused, with both ways on.

To refuse whenever the first command had `--to` and the second has none would be simpler. But the manual of 0.5.0 tells users to join in just that way.

**Test.** `PointChoiceTest.aLaterBackupOfTheChainDoesNotJoinTheRestoreOfAnEarlierOne` failed without the fix.

**Cost.** To join a chain's earlier link from a place that is spelled otherwise takes `--to`.
