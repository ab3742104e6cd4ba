# A standby's recovery deletes the last sound copy of a key

**Open. Found by** a model tester's random runs (seed 1000000500299 at afdbb2ea). Three of a standby's nodes were cut off and given up, and rows rotted on a fourth. After the promotion, a scan and a get were refused with "no replica has a sound copy".

The refusal was true, but the loss was needless. Node 5 was left with a replica of `row23`'s bucket that was as far as the survivor's, and the source still ran. No wrong value was served.

**Cause.** A recovery rebuilds a bucket from one survivor, and deletes the other replicas that are left. It reads the survivor's rows first, and so finds and mends damage, only if the range is in doubt. A standby's is not. Nor does a standby copy a damaged key from its source again.
The same script on an ordinary cluster loses nothing. An ordinary bucket with nothing in doubt takes the standby's path in the code, and was not tried.

**Fix.** [The patch](recovered-standby-drops-sound-copy.patch) reads every survivor. With it the test below meets its assertion, and the others of its class pass. Nothing else was run.
It came too late for the release, and it needs more: a standby would then share the wait that follows.

**A recovery can also stand still.** The reading waits for every hole to be mended or known to be lost. A replica that is behind can mend one key, but for a damaged stretch it answers `UNABLE`, which settles nothing. It can't catch up before the recovery has ended.
The seed had such a stretch too, whose other copies were one entry behind. There is no patch: such a replica would have to give its older rows, and those keys be put in doubt.

**Tests.** `RecoveredStandbyTest.itKeepsTheValuesThatEitherSurvivorHas` and `LostRowsTest.aRecoveryEndsThoughOnlyAReplicaThatIsBehindHasADamagedStretch` are expected to fail.

Random runs may go on showing this refusal, since `Rotting` counts copies on nodes that a disaster is about to give up.
