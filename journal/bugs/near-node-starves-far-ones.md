# A busy key on a near node starves an observer's work on farther nodes

**Group.** Work starved, or waited in a circle.

**Found by** a model tester, before 0.4.0.

**How it showed.** One worker with one place and a function of 2 s gave all 42 runs to one busy key. Three keys on nodes 2 to 10 ms further away got none.

**Cause.** When a place came free, `Feed` asked all nodes and started the first answer. It gave the other items back, and the next round was the same race.

**Fix.** `Feed` remembers a node that was given an item back. A node that has supplied a run since is not asked until that one has supplied one too, or has
offered nothing for half a second more than its last round trip. Without that round trip, a node that took about a second to answer could still get no run at all.

**Test.** `FeedTurnsTest`. On real nodes the three keys are now handled within 7 runs.

**Cost.** If another worker has taken the item, a free place can stay empty for about a second, and a round trip to that node. Fast functions give nothing back, and are not affected.
