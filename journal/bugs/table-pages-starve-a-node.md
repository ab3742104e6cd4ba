# One node got few of the table's pages, and fell ever further behind

**Group.** Work starved, or waited in a circle.

**Found by** the simulator: seed 20520 on 7d47b898, during work on 0.4.0.

**How it showed.** With 296 buckets and no fault left, the cluster was not at rest after four minutes. Hand-overs were called off again and again, which looked like the cause.
But they waited for node 4, whose table was 300 versions old.

**Cause.** `PagesInFlight` bounds the large pages that a node holds for others, and forgot those that had left only once a tick. With the seed's `batch-bytes` of 108, that is one page a tick.
Reports keep their phase, and node 4's came just after another's in the same tick, nearly every time. The later it got, the more pages it needed.
With default settings it takes over 8 MiB of pages in a tick.

**Fix.** The room is counted whenever somebody asks. Only pages that really wait in the network take any.

**Test.** `TableCrowdTest.aPageThatHasLeftMakesRoomWithinTheTick`, which fails without the fix. The seed passes on 7d47b898 with this change alone.

**Cost.** A look at each waiting page for each request of one. Not measured.
