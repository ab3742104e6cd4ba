# A standby's recovery deleted the last sound copy of a key

**Group.** Damage cost more than it had to.

**Found by** a model tester's random runs (seed 1000000500299 at afdbb2ea). Three of a standby's nodes were cut off and given up, and rows rotted on a fourth. After the promotion, a scan and a get were refused with "no replica has a sound copy", though a fifth node had had one.

**Cause.** A recovery rebuilds a bucket from one survivor, and deletes the other replicas that are left. It read the survivor's rows first only if the range was in doubt. A standby's never is, and neither is a bucket that has lost nothing or is only stalled.
Even that reading skipped the values, and did not wait until its mends were on the disk.

**Fix.** If any other replica is left, the survivor reads all its rows past the caches, has the damage mended, and flushes. With two of three disks lost, nothing is read.

**A recovery could also stand still.** The reading waits until each hole is mended or lost. A replica that is behind can't mend a stretch of keys, and with no leader it could not catch up.

| the other replica | what happens now |
|---|---|
| is within the survivor's log | The survivor sends it the committed entries, with the message that a lagging candidate already got. The mend is then exact. |
| is further behind, or has missed a split | The table first puts the stretch in doubt as `stale`, and the stage is repeated. The survivor then takes the older rows, and keeps its own later versions. |
| is that far behind, and lacks the one value that is damaged | Nobody has that value, so the key is refused until it is written. |
| was named as lost, and runs with its old data set aside | It is not waited for. |

**It also stood still at a lock whose primary lay in a lost stretch,** since that check is only ever told to retry. Such a transaction is now searched for like any other whose record is lost, and its keys are `undecided` if nothing is found.
A recovery that rebuilds no bucket has no rule of doubt for that, and [leaves the lock](recovery-waits-for-damaged-primary.md).

Not chosen: to call the stretch lost, which drops keys that never changed, and to use only the doubt, which refuses hundreds of sound keys for one late entry.

**Tests.** `DamagedSurvivorTest`, `StalledBucketTest.itsSurvivorIsMendedBeforeTheOtherReplicasGo` and `RecoveredStandbyTest.itKeepsTheValuesThatEitherSurvivorHas`, with two planted bugs.

**Random runs.** For a trial, the seeds were changed to have five replicas and mostly a disaster, and to rot rows on a node that is left. Of 120 runs 32 had such rot, and all passed. Of 60 with a standby 22 had it, and one failed: its reader met a stretch that was rightly in doubt.

**Limits.** A standby does not fetch from its source a key of which none of its own replicas has a sound copy, or only an older one. Random runs can show that refusal, since `Rotting` counts copies on nodes that a disaster is about to give up.

**On real processes,** a model tester killed three of five nodes, and overwrote 160 KiB of a RocksDB table and its parity. With a different stretch lost on each survivor, all 60,000 keys were right. With one survivor damaged and the other beyond the log, having been down while the data doubled, 55,931 were right and 4,069 were refused as in doubt. Each ran once.
