# Serializable readers queued for a key that nobody wrote

**Group.** Work starved, or waited in a circle.

**Found by** a model tester. Of 100 workers that each read one setting and 20 busy inputs of their own, most ended up in the setting's queue, and 72 transactions timed out. It was never released.

**Cause.** The fix for [starving readers](slow-serializable-reader-starves.md) took turns on all reads, and a turn had one holder. Its heuristic spared only workers with exactly one busy key.

**Fix.** A turn on a key or row that the last attempt did not write is shared. The queue still goes oldest first, so a waiting writer stops younger readers from joining. Below feature level 6 no transaction takes turns on all its reads, since older nodes share none.

**Test.** `SerializableFaultsTest.starvingReadersDoNotQueueForEachOtherButAWriterWaitsForThem`, which failed without the fix, and `test_readers_hold_a_turn_together` in `test_ranges.py`.

**Cost.** One more small map for each contended key.
