# Announcements wore down the limit on requests

**Group.** Memory or size had no bound.

**Found by** a model tester, who had each simulated run check that a node at rest counts no request as in progress. 0.6.0 has it too.

**How it showed.** After 50 requests that took two forwards, a node with a limit of 20 held 50 reads and refused none. Until a restart, each such request raised the limit by one, and with it the memory that a flood could take.

**Cause.** The announcement of a last forward must not be refused, so it skipped the count. But its end was counted, like that of any call.

**Fix.** It is counted, and still never refused. `LastForwardTest.announcementsDoNotWearDownTheLimitOnRequests` shows it.
