# `outcome` could not tell after a partition of over a minute

**Group.** A record was missing or forgotten.

**Found by** a model's review of the manual's caveats.

**How it showed.** A client that was cut off as it committed got an unknown outcome. If it came back after the retention time, and somebody had written its primary meanwhile, `outcome` said "too old", for good.

**Cause.** The only record of a commit was its primary's version, which clean-up takes 60 s after the next one.

**Fix.** Each bucket [lists its commits in pages](../long-outcomes.md), which stay for 15 minutes more.

**Tests.** `OldOutcomeFaultsTest`, `test_long_transactions.py` on a real process, and the seeds, whose workers ask again about old commits.

**Cost.** About 17 bytes and 1 µs a commit on each replica.
