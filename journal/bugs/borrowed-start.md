# One transaction's outcome settled another's lock

**Group.** Two cases were taken for one.

**Found by** reading what a client with [limited rights](../rights.md) could do beyond its rows. Before rights it was harmless, since no two honest transactions share a start.

**How it showed.** A client locks two of its own keys with another transaction's start, and commits. A lock of the other transaction in the same bucket is then rolled forward, though that never committed.

**Cause.** A leader asked about all the locks of one start at once, at the primary of the first.

**Fix.** It asks once for each start and primary.

**Test.** `BorrowedStartTest`, and the plant `resolver-by-start-alone`.
