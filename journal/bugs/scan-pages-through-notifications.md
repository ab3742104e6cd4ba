# A scan paged through observers' notifications

**Group.** A rule missed a path or another feature.

**Found by** the simulator: seeds 25746 and 8008031, which still fail on a9e78c69 with the usual wait of 60 s. It was not tried on real processes.

**How it showed.** A minute after the faults had ended, a client's scans of everything were still fetching empty pages, each in time.

**Cause.** The rows of notifications lie among the users' rows, and counted towards the keys that a page may pass. That is seven in the simulator, and 10,000 on a real node.

**Fix.** A page of a scan or of changes passes all internal keys of a position in one step, which seeks after four keys. The step is not counted if a user's key came before it, so a page still takes at most twice its limit of steps. A longer wait in the simulator [was undone](../changed-tests.md#the-reading-since-d2c88926).

**Test.** `ShelfFaultsTest.notificationsCostAScanNoPages`: 70 keys take 10 pages, and took 19 beside their notifications. `RocksRowsTest` has the real rows.

**What stays.** Where each row has one column, a page still steps over one notification for each observer and row. That was not timed.
