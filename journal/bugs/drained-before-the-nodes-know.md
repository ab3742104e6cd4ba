# `node drain --wait` returned before the nodes knew

**Group.** A stale or partial view was trusted.

**Found by** `OperatorCommandsTest`, in one run of CI: right after "drained", `locate` still named the drained node.

**Cause.** The wait read the control group's table. `locate` reads that of the first node to answer, which follows a moment later.

**Fix.** The wait also lasts until each node that answers, and that the control group hears, has a table in which the node is empty.

**Measured.** Four nodes were drained in turn, twice each, with 100 calls of `Admin.locate` right after each wait. Before, all 8 drains were followed by stale answers, for up to 118 ms. With the fix, none was.

**Test.** `OperatorCommandsTest`, unchanged. It shows the race only now and then.
