# Two backups can claim one place on a server that ignores `If-None-Match` (open)

**Found by** a model, reading 0.3.0.

**How it showed.** By reading, and on a mock server. Both must list the empty place before either has written its plan.

**Cause.** A conditional upload is the only claim.

**Fix.** None. The manual asks for a server that has such uploads. Two ways were weighed and not built. To claim twice, and refuse a server that lets
the second pass, would leave its users with no backups at all. Claims by markers and listings leave files that Object Lock keeps, and need listings
that are consistent, which such a server need not give.

**Test.** `S3FaultsTest.aNameIsClaimedOnceOnAServerThatIgnoresConditions`, which is expected to fail.

**Cost.** None.
