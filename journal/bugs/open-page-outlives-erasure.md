# An idle bucket kept hashes of deleted keys for ever

**Group.** A rule missed a path or another feature.

**Found by** a model tester, by reading, before the release. The simulator showed it.

**How it showed.** A key was written and deleted, and its bucket took no more commits. Past erasure's deadline, every replica's checkpoint still had 8 bytes of the key's SHA-256, and when it was committed. That is enough to check a guess at the name.

**Cause.** Clean-up takes the closed [pages of outcomes](../long-outcomes.md). The open one is part of the bucket's state, and only a later commit closed it.

**Fix.** A bucket drops its open page when its fence is 15 minutes past the page's last start, and answers "too old" for those starts. Idle buckets raise their fences too, so this needs no new entry.

**Test.** `OutcomeErasureTest`, which failed before.
