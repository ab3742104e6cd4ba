# A refill repeated observers' runs, and the report warned only of lost ones

**Group.** A record was missing or forgotten.

**Found by** reading the design. A model tester showed it on real processes.

**How it showed.** A backup had 1,000 pending notifications, whose runs then committed. After a refill, 491 ran again.

**Cause.** Only the lost bucket had recorded those runs. A survivor that had missed the runs repeated them too, and a combiner folded its restored additions again. The first was shown in the simulator, and the second is from reading.

**Fix.** [Nothing tells](../beyond-any-fix.md#runs-that-are-repeated-or-lost) which have run, and to leave them out would trade repeated runs for lost ones. From feature level 7 they are [parked](../parked-notifications.md) for the operator's choice, and the additions are keys in doubt.
The report counts them. It also names every remembered backfill whose notifications may be lost, where it named only those among the last few sweeps.

**Test.** `ParkedNotificationsFaultsTest`, `ParkedCommandTest` on real nodes, and `DoubtfulSweepsFaultsTest.aCombinersAdditionsMayHaveBeenFolded`. The plants are `refill-parks-nothing`, `survivor-parks-nothing`, `parking-skips-shelf` and `parking-loses-notification`.
The tester's script now finds 491 parked, and none repeated.

**Cost.** One more step for the operator. A bucket's observers wait while it rewrites its notifications. New are the command `PARK`, `PendingState.park_below` and `BucketBacklog.Observer.parked`.
