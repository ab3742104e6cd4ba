# A refill of large values over a slow link never ended

**Group.** A deadline was missing or wrong.

**Found by** a model tester, on three real nodes. 0.5.0 has it too.

**How it showed.** Four values of 8 MB fit through 20 Mbit/s in 13 s, yet an emptied node was not filled after 113 s, and 31 copies had been given up.

**Cause.** A part holds at least one value, and its probes wait behind it. The sender gave up after five election periods of silence, the receiver after six, and the next try had no more.

**Fix.** Both ends use the rule of [mends](slow-link-never-mends.md), now in `GrowingPatience`: a word about a copy that was given up doubles the patience with that node.
A patience by the part's size lost: the receiver doesn't know the size beforehand, and any rate that it assumes is too high for some link.

**Test.** `LatePartsTest.partsThatEachTakeTenSecondsArriveToo`, which failed without the fix. The tester's refill ended after 36 s, with four copies given up.

**Cost.** The first tries are still wasted: 59 MB were sent for 32. If a node that has been late then dies, its copies are given up later. Both ends need the fix.
