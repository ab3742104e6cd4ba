# A standby's first copy stayed in one row's notifications

**Group.** Work starved, or waited in a circle.

**Found by** the simulator: seed 1000000000043 at c6d21247, one of 100 seeds with two sites. It was not tried on real processes, nor on 0.5.0.

**How it showed.** After 200 s the first copy was not whole. For the last two minutes, one bucket fetched empty pages of the source's notifications at the same position.

**Cause.** A print of each page's whole key showed that the pages did move on. The row gained about 25 columns a second at its end, each with rows for its notifications, and the first copy's hold kept them all.
A read passes a bounded number of rows, seven in the simulator, and each cost a round trip of 200 ms between the sites. So the listing chased the row's end.

**Fix.** `Listing` reads on for up to 250 ms while it finds nothing in the rows.

**Test.** `ShelfFaultsTest.aListingEndsThoughItsRowGainsNotificationsBetweenAnyTwoPages`.

**What misled.** Nearly the same rule had been tried and dropped, since the seed still failed with it switched on from 160 s. It does so with this one too, switched on at 165.6 s.
But the listing then leaves the row within 40 ms, and the first copy is whole at 166.4 s. The seed fails since the next round, with the changes of 160 s, does not fit in the 39 s that are left.

**Cost.** A page of notifications may take 250 ms longer. Pages of keys can chase a row in the same way. They did not here, since a key has several rows of notifications.

**Later seeds.** 1000000005015 at a9fcb447 chased a row in a later round. At a5ace358, 1000000000043 got on, but each round took longer than the last: 60 s, and then over 128 s. Its busy rows grew faster than pages of seven keys could copy them.

**Open.** A row that grows by more than a page in each round trip outruns a standby, [as it does a listing](listing-chases-appends.md). Real pages pass up to 10,000 keys, and this was not tried on real processes.
`BusyRowStandbyTest.andOneThatGrowsByMore` is expected to fail. It fails on d785ebff too, so the bug is not newer than that.
Pages of keys could read on as `Listing` does. That was not built: each round would end, but take longer than the last, since a bucket copies one page in a round trip and the row gains more. It takes several pages in flight.
Seed 1000000000043 passes on d785ebff, and again on a9e78c69 with pages of seven keys. Those two runs part after 7.6 s, so whether the seed meets the bug depends on its course.
