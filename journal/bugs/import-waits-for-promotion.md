# An import timed out on a cluster that had just been promoted

**Group.** A rule missed a path or another feature.

**Found by** reading [pages](../import.md) beside the [promotion that serves at once](../standby.md), which were written at the same time.

**How it showed.** A page was told to retry until its call timed out, for as long as the bucket took back a later snapshot. That has lasted 80 s, and the manual says that commits work at once.

**Cause.** `Settler` settles one key or one row for a call, and makes all wider ones wait. A page has keys of many rows.

**Fix.** It refuses a page as a conflict, as a full disk does. The importer then uses transactions, which are slower but are served.

**Test.** `StandbyFaultsTest.importsAndSerializableListingsGoOnWhileItTakesBack`, which failed before.
