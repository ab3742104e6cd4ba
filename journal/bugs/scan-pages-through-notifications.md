# A scan pages through observers' notifications

**Found by** the simulator: seeds 25746 and 8008031, which still fail on a9e78c69 with the usual wait of 60 s. It was not tried on real processes.

**How it showed.** A minute after the faults had ended, a client's scans of everything were still fetching empty pages, each in time.

**Cause.** The rows of notifications lie among the users' rows, and count towards the keys that a page may pass. That is seven in the simulator, and 10,000 on a real node.

**Fix.** None was tried. A page could seek past those rows. A longer wait in the simulator [was undone](../changed-tests.md#the-reading-since-d2c88926).

**Test.** `ShelfFaultsTest.notificationsCostAScanNoPages` is expected to fail: 70 keys take 10 pages, and 19 beside their notifications.

**Cost.** None.
