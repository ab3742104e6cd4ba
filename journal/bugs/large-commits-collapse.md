# Many large writers committed almost nothing

**Group.** Retries added to the load.

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** Sixty writers of 4 MB on keys of their own, each with a store, committed 2, 0, 2 and 0 transactions in 30 s on a busy machine. Six committed 60 of 60.

**Cause.** Only values of 1 MiB waited at a node for room. Commits of many smaller ones were all sent at once, refused, and sent again. That filled the nodes' buffers, so connections were closed
and leaders lost. Each held a part of the memory for locks, and when the oldest stood still, the others got a conflict and began again.

**Fix.** Such a commit waits in the same queue before it sends anything (`RoomRequest`, and the same in Python). It asks at the key of its last put, whose prewrite frees the room.
While a node is full of locks, it goes on waiting and gets no conflict.

A second model tester showed that all Java commits of many rows then waited at one node, since their keys were in hash order: 9 of 24 on slow links timed out. Their order now begins at a scattered place.
That load then passed, and the sixty writers committed 179 with no failure. Python scatters its order too, or commits that all end with one row would wait at one node.

Keeping the room for as long as a commit makes progress lost, by reasoning: one on a slow link would hold up all others.

**Test.** `LargeValuesTest`, and `test_calls.py`. In one run each, with a load of over 120 on 32 cores, the sixty writers then committed 101 transactions, and 6 ended at their timeout.
Twenty writers of 60 MB committed 17 of 40 in time, against 1 before. None got a conflict.

**Cost.** One more round trip for a commit of 1 MiB or more. A small node lets about 8 MiB of them begin at a time, and a large one 64 MiB. One that stands still holds up the next for up to 3 s.
Neither was measured. Commits that only delete, or that mix large and small values, do not wait as a whole. The whole fix needs feature level 4 and a client of 0.4.0.
