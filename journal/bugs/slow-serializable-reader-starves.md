# A slow serializable transaction never committed if it read many busy keys

**Group.** Work starved, or waited in a circle.

**Found by** a model tester. A function of half a second read 200 keys, which others updated ten times a second in all. It ran 50 times, and failed at its timeout.

**Cause.** Each conflict brought the turn of one changed read. What rescues a slow transaction took only the keys that it writes.

**Fix.** It takes the turns of all its reads in two cases:

- It has run for a second in all, has met three changed reads, and the last is one that it had not met.
- It has met two, and has no time for two more runs.

Listed rows [need more than that](users-of-an-index-queue.md). One transaction may now hold 8,192 turns, of which 4,096 may come this way. Python stays at 1,024 below feature level 6, since older nodes refuse more.

**Test.** `SerializableFaultsTest.aSlowReaderOfManyBusyRowsDoesNotStarve`, and its twin in `test_ranges.py`. Both failed without the fix. `aSlowReaderOfOneBusyKeyHoldsUpNobodyOnItsOthers` guards the other side.

**Cost.** Writers of what it reads wait for its last run. Readers [share their turns](readers-of-a-setting-queue.md), so all this waits for feature level 6.

**Options that lost,** by reasoning:

- *All turns at the first conflict.* One change of a setting that a thousand slow workers read would pass them one at a time.
- *All turns at the third, whatever changed.* Workers that each have one busy key of their own would queue for the setting that they share.
- *Learning every changed read from one commit.* Where writes are spread evenly, the next run meets other keys.
- *A turn for a whole bucket.* It needs no limit, but lets one transaction stop all writers.

**Still open.** A transaction that reads over 4,096 keys and rows still learns its turns one at a time, since each turn is renewed three times a second.
