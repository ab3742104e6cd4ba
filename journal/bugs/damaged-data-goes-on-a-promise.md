# A full node deletes `damaged/` before anything has replaced it

**Group.** Damage cost more than it had to.

**Found by** asking again whether a lost block of the log can cost a last copy.

**Cause.** In two ways. A full node deleted the folder when each leader said that a majority had all commits. Nobody had read those copies through, and they could go bad during the refill.
And the emptied node told a mend that it had no rows. So a key that was damaged on both others counted as lost, the bucket could move away with its hole, and the folder then had no bucket to wait for.

**Fix.** The folder goes only when each of its buckets is whole on this node again, or has moved. While it is there, the node's answer keeps a key from counting as lost, so that bucket does not move.

**Cost.** This takes back a part of [an older fix](damaged-blocks-refill.md). With no spare node and a disk that is over half full, the refill waits for an operator, and `status` says what to do.
At that time any flipped bit led there, and now only damage to the log beyond its parity does. A bucket with a key that no replica has is not refilled until that key is written or the folder is deleted.
To have the others read their rows through first would have kept the old behaviour, but is [the same promise](tight-disk-keeps-no-copy.md) that lost keys elsewhere.

**Tests.** In `ReserveTest`, `damagedDataStaysOnAFullDiskUntilItsBucketsHaveOtherCopies` and the next. `DamagedDataWatchTest` has the warning.
