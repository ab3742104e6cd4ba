# A feed that was created again took an old follower's cursor

**Group.** Two cases were taken for one.

**Found by** a model tester. A follower fed a pipe, whose reader gave its cursors to `feed ack`. The feed was dropped and created from 0. The next `ack` was accepted, and the new reader got none of 100 keys.

**Cause.** A feed refuses bare cursors from before its creation. But `Batch.next` never asked for the feed again, and so went on making newer ones.

**Fix.** `next` takes its snapshot, and then checks that the feed is still the same. So every cursor of an old feed is older than a new one. Python has no such call.
To put the feed's creation into the printed cursor would have changed what programs parse.

**Test.** `aFeedThatIsCreatedAgainTakesNoWordOfItsEarlierReaders` now asks for that too, and failed without the fix.

**Cost.** One request to the control group for each batch of a follower, which now waits while that group has no leader.
