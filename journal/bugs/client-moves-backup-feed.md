# A client could force a continuous backup to take a full copy

**Group.** A rule missed a path or another feature.

**Found by** a model that [read the code](../continuous-backup-check.md).

**Cause.** Any certificate that may read all rows could acknowledge any feed, also `backup:ID`. The job noticed and lost nothing, but it then copies every key, and keeps each such copy for the `--keep` time.

**Fix.** Acknowledging that feed needs an administrator's certificate, or a node's.

**Test.** `RightsTest.onlyAnAdministratorAcknowledgesTheFeedOfAContinuousBackup` failed without the fix. On a cluster with TLS, a client's `changes --feed backup:9 --ack` was refused, and the points went on.
