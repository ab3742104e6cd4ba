# A reader with a prefix took another reader's changes

**Group.** A record was missing or forgotten.

**Found by** reading, and shown by a model tester. Two readers of one feed asked for different prefixes. The second got 0 of its 100 changes, and nobody got an error. The manual only warned of it.

**Cause.** A feed has one position for all keys, and an acknowledgement did not say which had been read.

**Fix.** It now names its reader's prefixes, and the first one ties the feed to them. The control group refuses a later one for fewer keys, and the clients refuse to read others.
Python's batch may be read with several prefixes, so they are a list. The cursor that `changes --feed` prints ends with its prefixes, so that `feed ack` knows them.

**Options that lost.** Prefixes given at creation would refuse every filtered reader that works today. Tying the feed at the first read would let a mere look change it.

**What no store can prevent.** Two readers of one part each write to the user's own copy, which the cluster never sees. Each change has its commit timestamp for that.

**Tests.** `FeedTest.nobodyReadsKeysThatAnAcknowledgementHasPassedOver`, and its twin in `test_feeds.py`. Both failed without the fix.

**Cost.** A reader that changes its prefixes needs a new feed, which may start at the old one's position. The table carries the prefixes. Clients of 0.5.0, and Python's acknowledgement of a saved cursor, name none.
