# A node waited for ever for the rest of a lost table

**Group.** A deadline was missing or wrong.

**Found by** the simulator: seed 137499 at 2264f4c9.

**How it showed.** After the loss of the control group, `recover` failed with "node 4 has yet to get the newest table". For two minutes that node asked for one page, got it, and asked again.

**Cause.** The later pages of a table must be at least as new as the first. If the only nodes with that version are lost in between, none ever is. The node also ignored every other first page.

**Fix.** After 16 older pages in a row, it begins again. Doing so at the first would let any node that lags undo the progress of a long table.

**Test.** `TablePagesTest.aTableWhoseOnlyHolderIsGoneGivesWayToAnOlderOne`.

**Cost.** None.
