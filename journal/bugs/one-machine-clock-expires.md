# One machine's wrong clock expired every key

**Group.** A clock was trusted.

**Found by** a model tester, on 90e707d2.

**How it showed.** A machine ran three nodes of five, and its clock jumped 100 days ahead. A rule of 90 days deleted all 1,000 keys, which were
seconds old.

**Cause.** The cluster's time was the median of its nodes' clocks, and those of one machine are one clock.

**Fix.** Each `--machine` has one vote, the median of its nodes. Two must be live, if there are two.

**Test.** `MachineClocksTest` failed without the fix. The script now exits 0.

**Cost.** Keys do not expire, and holds do not end, while only one machine of several is live.

A tester of the fix reported that cost as a regression: three nodes on one machine expired nothing once a second machine had died. It stays, since the other
way deletes keys early. `status` is unhealthy meanwhile, and its advice, to start or remove the dead node, ends the wait.
It did not say that anything waited. It now names expiry as work that stands still, if there is a rule or a hold. `ExpiryHoldupTest` failed without that.
