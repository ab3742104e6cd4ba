# A hand-over right after a hand-back costs a third forward

**Group.** A stale or partial view was trusted.

**Found by** `bin/lab full-load` on 10 machines of 15 loops: 89 refusals with no fault given, none of which the measured clients had counted.

**The wrong guess** was that they were the nodes' own requests. Those are never counted. One machine's metrics had all 89, and the clients that load the pages are closed before anybody reads their statistics.

**Cause.** Six seconds into the bulk load, that cold machine went unheard for long enough to lose elections. It was handed its buckets back, and set aside at the same moment: its log has two buckets that it led for only 0.15 and 0.34 s.
A hand-back passes no [fence](../two-forward-fence.md). So a request went from that machine to the interim leader, came back, and found the bucket gone again. Among three replicas, that is the only route that no node takes back.
Refusals are not logged, so this is inferred from the logs, and then reproduced.

**Fix.** A bucket's leader that the table did not order makes no planned hand-over for three election times, by when those requests have ended. A node that is stopping or unfit still gives up its groups at once.

**Test.** `PlannedChangesTest.noHandOverOvertakesARequestThatIsFollowingAHandBack`. The first version had only an election and a hand-back, and passed without the fix, since the preferred leader takes such a request back.

**Not covered.** While a bucket is led by another node than the table says, a request that enters at a node with no replica needs both forwards. If the bucket is then handed to the third replica, it is refused and
sent again. That has [since been fixed](last-forward-misses-leader.md). And a cold machine can still lose elections in a bulk load.
