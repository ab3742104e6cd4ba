# On a nearly full disk, the space of deleted rows never came back

**Group.** A library or the system did something unexpected.

**Found by** `TightDiskTest.andWhereOnlyATableAndAQuarterAreEverFreeBeyondAFlush`, which once timed out, and then passed 190 times. On a busier machine a loop of it stood still three times within minutes, and printed its levels and steps.

**How it showed.** All tombstones lay one level above their rows for good. Every second the same merge of 2.7 MB was refused as too large, with 14 MB free.

**Cause.** `PiecewiseCompaction` compared the bounds of tables together with the stamp at the end of each key. RocksDB compares them without it. So if a table began with the tombstone of the very last key of a table below,
the stamps' bytes decided whether the overlap was seen. RocksDB added the missed table of 8.4 MB and refused the step, which still looked like the smallest, and so was chosen again. The refusal also kept the last resort from being tried.
It has a sibling: the versions of one key can span several tables of a level, and RocksDB takes them all.

**Fix.** Bounds are compared without stamps, and a step counts all tables that RocksDB would take along. Such a chain [still can't be compacted](hot-key-keeps-its-space.md) if it exceeds the room.

**Test.** Both cases of `PiecewiseCompactionTest` read twice their room without the fix. With it, the loop passed 500 times at a load of about 100. It was not shown on a running node.

**Cost.** None was measured. Choosing a step compares the tables of the upper level with each other too.
