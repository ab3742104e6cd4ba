# An ordered scan that was resumed with `--skip-unavailable` lost most of its rest

**Group.** Input was misread or not checked.

**Found by** a model tester, on real nodes. After a key of an ordered table, 6,746 keys were left. With `--skip-unavailable`, which is what one adds when a scan has failed, the command gave 1,455, lacked 5,958 of the right ones, and reported no gap.

**Cause.** That option and `export --from-backup` read in hash order, and took `--after-row` in that order too. Nothing says in which order a key came.

**Fix.** In an ordered table they refuse to go on after a key, unless hash order is asked for as well. The error names `--from`, which works in either order.

**Test.** `OrderedTablesTest.theCommandScansAndCountsRanges`.
