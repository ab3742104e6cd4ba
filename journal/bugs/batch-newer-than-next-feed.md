# A batch could be newer than the feed that replaced its own

**Group.** Late, repeated or concurrent work.

**Found by** a model, reading [the fix for followers](piped-follower-acks-new-feed.md).

**How it showed.** In a test on real nodes, a feed was dropped and created again just as a reader opened a batch. The batch had the old feed's position and a newer snapshot than the new feed.
By reading, the new feed would take its bare cursor, and pass over changes that nobody had read.

**Cause.** `read` asked for the feed, and then took its snapshot. Only `next` looked at the feed again.

**Fix.** Every batch is opened that way, in both languages.

**Test.** `test_no_batch_is_newer_than_a_feed_that_replaces_its_own_as_it_opens` failed without the fix. Java has no test of this race: `read` shares its code with `next`, which has one.

**Cost.** One more request to the control group for each batch.
