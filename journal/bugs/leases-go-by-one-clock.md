# One wrong clock could still move leases

**Group.** A clock was trusted.

**Found by** a model, by reasoning. The simulator showed both cases.

**How it showed.** The oracle's own clock moved the time that leases go by, by up to 272 ms. And if two nodes started with clocks an hour apart, and heard no third, leases were an hour off.

**Cause.** A clock that is within a quarter of a second of the others, plus the doubt about their readings' age, counts as right. A worker's own clock could add another quarter.
Two clocks that have never agreed have no majority, and the leader believed its own.

**Fix.** The time that comes with timestamps gives the oracle's clock no slack: each other clock counts as some time that it may really show (`Clock.strictTimeOfDay`). A worker's own clock may add 200 ms.
The timeline keeps the smooth time, since each wobble would cost it a mark.

No code can tell the time from two such clocks. Either one is an hour fast, or the cluster was down an hour longer and the other is an hour slow: the disks and clocks are the same.
So the oracle says that its time is disputed, and both clients refuse `claim` and `extend` before they change anything. Adding and finishing go on.
To end leases by the earlier clock and grant them by the later would refuse nothing, but would keep a dead worker's items for as long as the clocks differ, and that may be years.

**Test.** `TimeOfDayTest.theOraclesOwnClockMovesTheTimeByAQuarterOfASecondAtMost` and `noLeaseGoesByTheTimeIfTwoStartWithDifferentClocks`, and Python's `test_no_lease_goes_by_a_disputed_time`.
`TimesTest` and Python's `test_leases.py` have the worker's lead. The plants are `leases-go-by-oracles-clock` and `leases-go-by-disputed-time`.

**Cost.** Queues give out nothing while the clocks that the oracle hears are split evenly, by over a quarter of a second, and have not agreed since those nodes started. Clients of 0.5.0 go by timestamps, as before.
