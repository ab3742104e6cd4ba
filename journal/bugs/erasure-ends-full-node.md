# Erasure ended a node whose disk was full

**Group.** Disk space was not counted or not freed.

**Found by** a model tester, who injected ENOSPC under load.

**Cause.** `Blanks.writeInto` took writing over a record to need no room. On a copy-on-write file system it does.

**Fix.** It waits for room, like the other writes.

**Test.** `BlanksTest`, which failed without the fix. No real copy-on-write disk was tried.

**Cost.** Clean-up shares that thread, and waits too, until somebody makes room.
