# A recovered standby repeated observers' runs, and parked nothing

**Group.** A rule missed a path or another feature.

**Found by** a tester, which is a model, on real processes.

**How it showed.** 51 of 200 orders ran twice when a bucket's survivor had been down at the promotion. So did 55 of 200 when the recovery came first, and left a bucket with an older snapshot than the others.

**Cause.** A standby keeps notifications as plain rows, and the promotion makes them pending. In the first case the survivor had no observers, so the recovery saw nothing to park. In the second, nothing asked for parking at all.

**Fix.** A rebuilt bucket also parks if only the cluster has observers. A bucket that opens with an older snapshot parks as a refilled one does. Parking begins only once the promotion has made all notifications pending, and no run begins until it has ended. `recover` waits for as long as either gets on.

**Test.** `RecoveredStandbyTest.aStaleBucketParksItsNotifications` and `soDoesOneWhoseSurvivorHasMissedThePromotion`, which failed without the fix.

**Cost.** Observers get no work from such a bucket until its promotion has settled.
