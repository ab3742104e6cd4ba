# An observer's backlog filled a standby's disk

**Group.** Disk space was not counted or not freed.

**Found by** a model tester, on real processes.

**How it showed.** An idle source had 5 MiB of rows and 20,000 pending notifications. Its standby's rows grew by 1 to 3 MiB a second.

**Cause.** Each round stored every pending notification as a new version.

**Fix.** From feature level 6, a pending notification has a row that lasts, its *reminder*. Each page of the source's list is compared with those, and only the differences are logged.
A promotion makes those of its snapshot pending, and deletes all. [The options](../standby.md#notifications).

**Test.** `StandbyBacklogTest`, with three planted bugs.

**Cost.** A new kind of row. Each round reads the bucket's recent changes while anything is pending. All reminders are written again after as many other changes, and about once in a retention time.
Until the upgrade is finalized, a standby stores the backlog in each round.
