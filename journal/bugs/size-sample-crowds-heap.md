# The sample of sizes was in no memory budget

**Group.** Memory or size had no bound.

**Found by** a model, from public reports of other stores.

**How it showed.** A node of 512 MiB with 8,192 buckets spent a third of an import of 3 million small keys collecting garbage, against a seventh with 64 buckets.

**Cause.** `SizeSample` keeps 2,048 entries for each bucket, up to two million, whatever the memory. They take 48 MiB of a heap of 208, and as much again while they are saved.

**Fix.** It has at most one entry for each 512 bytes of the rows' memory, and at least 131,072 as before. From about 2.5 GiB for a loop, nothing changes. A saved sample that is larger is thinned by the first writes.
The first form lowered the sample's capacity, which counts units of bytes and not entries. That made sizes coarse where large values left plenty of room, and `RocksRowsTest` failed. The limit is now on the entries themselves.
With the first form, the same import spent 16 of 115 s collecting, in one run on a crowded machine.

**Not enough.** With the present form the script still failed: 15 of 43, 15 of 44 and 14 of 49 s, on a crowded machine where 64 buckets took 8 of 34. The sample is no longer the cause.
An idle bucket that is led takes about 7 KB, not the 5 that the budget assumes, in dozens of small objects. So about 100 of the old generation's 139 MB are live, and 30 full collections took 8 s.
Two maps and five queues of each bucket now start empty. Two runs then had 12 of 57 s, with 21 full collections, and 13 of 45. The script allows a quarter, so it passes only at times.

**The collector's options are no cure.** Four more runs as it is had 12 of 48, 12 of 41, 14 of 75 and 13 of 98 s: the less CPU the import gets, the better the ratio. These ran beside them, once or twice each:

| options | young collections | full ones |
|---|---|---|
| as it is, in 41 s | 216 in 5.7 s | 29 in 6.9 s |
| `SurvivorRatio=2` | 374 in 8.1 s | 17 in 3.7 s |
| `NewRatio=4`, `SurvivorRatio=3` | 533 in 8.5 s | 19 in 4.0 s |
| as it is, in 75 s | 250 in 9.2 s | 14 in 5.0 s |
| `SurvivorRatio=4`, `MarkSweepDeadRatio=0` | 320 in 10.6 s | 8 in 2.5 s |

**Another collector may be.** Side by side in one run of about 90 s, the serial collector paused for 14.2 s, the parallel one for 8.2 and G1 for 7.1, both with four threads. After 40 s their processes had 343, 347 and 327 MB.
Neither was taken, since every limit of a small node's heap was measured under the serial one, also with values of 8 MB.

About 12 MB outlive each young collection, most likely the import's 8,000 keys in flight, and each key allocates about 4 KB, nearly all on the commit path. In a heap dump, no field that every bucket has held more than 2 MB but `ShortWay.waiting`, with 5: that queue never shrinks.

**Test.** `SizeSampleTest`.

**Cost.** A node of 512 MiB with 8,192 buckets has 8 to 16 entries for each, so one bucket's size is known to about a third. The node's total is still within 1%, and splits go by totals.

**Before the release,** the script passed in both of two runs, with 9 and 8 of 41 s. The same import paused for 9.2 and 8.6 of 44 s as it is, for 8.0 of 40 with `MarkSweepDeadRatio=0`, and for 4.9 of 46 under G1, with no full collection and 11 MB more memory. The collector stays, for the reason above.
