# In a flood, transactions from `begin()` mostly conflicted

**Group.** Retries added to the load.

`bench mixed` fell behind on a crowded machine, and stayed at half of the 700 a second that it was offered, with single transactions of over two minutes. The nodes were giving out permits.

A transaction waits for its permit at its first keys. `transact` has no snapshot before then, but `begin()` has. So the snapshot aged in the line, the commit conflicted, and the caller went to the end of the line again.
The tests had called the engine's `begin` and read at once, without the start that `Store.begin` takes in between.

`begin()` now waits before it takes its snapshot, if the nodes that ration have copies of a third of the keys. With fewer, most transactions need none of them, so it still waits only at its keys.
In `BeginInAFloodTest`, 1,200 callers on three simulated nodes had committed 432 a second beside 575 conflicts, and then 793 beside 157. That is one seed, with a longer flood than the test now has. Sixty callers commit 557.

A store that has not heard of the ration for two seconds still takes its snapshot first.
