# Restore points were added to a damaged full copy

**Group.** Damage cost more than it had to.

**Found by** reading, and shown by a model tester. After one flipped bit, 23 to 35 more points were listed and `status --check` passed, but none could be read.

**Cause.** Only a fold read the full copy, at least 30 days apart on a quiet cluster, and a failed fold left it to the operator to start again.

**Fix.** The job's node reads all files that new points depend on, again and again, and rests twenty times as long as a pass took, up to a week. At a damaged or missing one, `status` says so, and the job drops its feed, so the next point is a full copy.
One node reads everything, since another node's refusal can't be told from a folder that it lacks.

**What is left.** Points between the damage and its discovery can't be restored. A pass that its node's death cuts short begins again, in another order.
An ordinary backup has no job that could watch it: `--since` still trusts the earlier backups' files.

**Test.** `DamagedPointsTest.aDamagedFullCopyIsReplacedUnasked`, which failed without the fix.

**Cost.** One stream of reads from the place for a twentieth of the time, or more once a pass takes over eight hours. On S3, those reads may be billed.
