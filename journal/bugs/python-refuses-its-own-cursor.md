# Python refused a cursor that it had written

**Group.** Input was misread or not checked.

**Found by** a model tester. `snapshot.changes(feed.position())` raised "not a whole cursor" for a new feed from 0.

**Cause and fix.** `read_cursor` did not allow the timestamp 0. It does now, as Java's always did.

**Test.** `test_the_position_of_a_new_feed_is_a_cursor`, which failed without the fix.

**Cost.** None.
