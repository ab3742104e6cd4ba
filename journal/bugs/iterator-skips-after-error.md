# A Java iterator skipped one element for each error

**Group.** A library or the system did something unexpected.

**Found by** a model tester. A feed's reader caught `UnavailableException` in an outage, and asked its iterator again. After three errors it had 97 of 100 keys, and acknowledged.

**Cause.** The lease was checked in `Stream.map`, which has taken the element from its source by then.

**The same elsewhere,** found by reading: `Observers.pending` and `Versions.list` asked the cluster in `map`. `Pager` passed a stretch that it could not ask for, so a closed snapshot's scan threw and at last ended normally. Listings and changes passed a value that they could not unpack. Python's iterators convert a whole page before they move on.

**Fix.** `Gapless.map` keeps the element until the function has accepted it. The others move on only after unpacking.

**Tests.** `FeedReadersTest.anIteratorGoesOnWhereItsLeaseCouldNotBeRenewed`, `PagerTest.aStretchThatCannotBeAskedForIsNotPassedOver`, `ListingTest.aValueThatCannotBeUnpackedIsNotPassedOver`, `ObserversTest.aPendingNotificationWhoseCheckFailsIsNotPassedOver` and `MergesAndVersionsTest.aVersionThatCannotBeReadIsNotPassedOver`.

**Cost.** Not measured: one more call for each change.
