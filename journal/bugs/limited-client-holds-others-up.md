# A limited certificate could keep others' locks and tickets alive

**Group.** Two cases were taken for one.

**Found by** reading, when [rights](../rights.md) were built. Shown in the simulator, not on real processes.

**How it showed.** A client that renewed another's start, on a row of its own in the same bucket, kept that abandoned lock from expiring. A worker that named another team's ticket, which is the last one plus 1, could hold, release or fail that run.

**Cause.** A start and a ticket were taken for proof of ownership.

**Fix.** A renewal counts only for the primary that it names, which its sender must be allowed to write. A ticket counts only from a worker that may write its row.

**No bug.** A read far in the future was thought to hold writers up. `OtherTeamsTest.aReadInTheFutureDelaysNoWriter` passes without any change.
By the code, such a read does raise the mark above which a lost oracle resumes, so timestamps would jump at the next recovery. That was not tried.

**Cost.** A leader keeps a key with each renewal, for a second or two.

**Tests.** `BorrowedStartTest.itsRenewalsKeepNoLockOfAnotherPrimaryAlive`, `OtherTeamsTest.onlyAWorkerThatMayWriteItsRowUsesATicket`.
