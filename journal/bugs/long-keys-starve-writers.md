# A transaction of 8,000 keys of 8 KiB held up small writers

**Group.** Work starved, or waited in a circle.

**Found by.** A model tester.

**How it showed.** Beside five such transactions on nodes of 512 MiB, a writer of one short key waited up to 13 s on four busy cores, and up to 2 s on less busy ones. About half as many of its requests were refused as it committed.

**Cause.** Beyond `backlog-bytes`, a node refused every prewrite. The large transaction had a thousand of them waiting for any room that came free.

**Fix.** Prewrites of up to 4 KiB pass the backlog by a sixteenth of its limit. In one run afterwards the small writer was never refused, and waited 0.5 s at most. The large transaction's own time is that of moving its bytes: it was 1 to 5 s on a shared machine, and 16 to 38 s on four of its cores when they were busiest.

**Test.** `LongReadsTest.shortPrewritesPassLongOnesWithinAShare`: all were refused without the fix.

**Cost.** A node's backlog may be a sixteenth larger.
