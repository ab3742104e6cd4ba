# A Python reader of a prefix emptied another's feed, if it acknowledged by cursor

**Group.** A rule missed a path or another feature.

**Found by** a model tester. It read one prefix of a feed that was tied to all keys, and called `feed.acknowledge(batch.cursor())`. The real reader then got none of 100 changes.

**Cause.** In Java the prefixes belong to the `Feed`, which sends them with every acknowledgement. In Python they belong to the batch.

**Fix.** A Python feed remembers the prefixes of its last batch, and sends those with a bare cursor. One that has read nothing can't know whose cursor it is given, as in Java.

**Test.** The end of `test_nobody_reads_keys_that_an_acknowledgement_has_passed_over` failed without the fix.

**Cost.** None.

**Later,** a model tester acknowledged such a cursor through a new `store.feed(name)`, and the feed's real reader missed a key. Java had the same gap.
A cursor was a point in time, so the nodes got the same request as from a reader of all keys. Since 0.7.0 [a cursor says what was read](../feed-readers.md#cursors), which also replaces the fix above.
`test_a_bare_cursor_of_a_reader_of_fewer_keys_skips_nothing` failed until then. Its Java twin is `FeedReadersTest.aSavedCursorMovesOnlyWhatItWasReadFrom`.
