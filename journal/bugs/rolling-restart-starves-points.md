# A rolling restart could stop all restore points

**Group.** No way round a silent node or a cut link.

**Found by** a model's recorded loads, as gaps of minutes under constant faults, and then by reading.

**Cause.** When the node that directs a continuous backup stopped, the job went to the next id. A restart in the order of ids stopped that node next, and so on through the cluster. Each new director also threw away the point that was under way.

**Fix.** The job goes to the node that started last, which has had its turn. A restore's does too. The next director goes on with the point, keeps its finished files, and then takes another at once.
A point that is resumed or has taken 10 s gets a hold of two minutes, so that its snapshot outlasts its director. Quicker points still cost no change of the table.

**Tests.** `ContinuousBackupFaultsTest.aRollingRestartStopsItsCarrierAtMostTwice` and `DamagedPointsTest.aPointThatAnEarlierTryHasBegunIsFinished`. No test has the hold.

**Still open.** `known-issues/points/restarts-starve-points.sh` kills one of three nodes every 10 s without end, and each call of S3 takes 0.8 s. It made no point in 100 s with the fix either, in one run on a crowded machine.
By reading, a new director makes about a dozen calls in a row before it writes anything, and lives for 20 s at most.
