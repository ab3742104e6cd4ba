# A standby's first copy stayed in one row's notifications

**Found by** the simulator: seed 1000000000043 at c6d21247, one of 100 seeds with two sites. It was not tried on real processes, nor on 0.5.0.

**How it showed.** After 200 s the first copy was not whole. For the last two minutes, one bucket fetched empty pages of the source's notifications at the same position.

**Cause.** A print of each page's whole key showed that the pages did move on. The row gained about 25 columns a second at its end, each with rows for its notifications, and the first copy's hold kept them all.
A read passes a bounded number of rows, seven in the simulator, and each cost a round trip of 200 ms between the sites. So the listing chased the row's end.

**Fix.** `Listing` reads on for up to 250 ms while it finds nothing in the rows.

**Test.** `ShelfFaultsTest.aListingEndsThoughItsRowGainsNotificationsBetweenAnyTwoPages`.

**What misled.** Nearly the same rule had been tried and dropped, since the seed still failed with it switched on from 160 s. It does so with this one too, switched on at 165.6 s.
But the listing then leaves the row within 40 ms, and the first copy is whole at 166.4 s. The seed fails since the next round, with the changes of 160 s, does not fit in the 39 s that are left.

**Cost.** A page of notifications may take 250 ms longer. Pages of keys can chase a row in the same way. They did not here, since a key has several rows of notifications.

**A later seed.** 1000000005015 at a9fcb447 chased a row in a later round, for its last 80 s. With 100 rows a read from 125 s on, and not seven, it had caught up at 155 s.
Real reads pass thousands of rows, so nothing was changed. A row that grows faster than its disk can read it would still hold a listing up, [as it does one of keys](listing-chases-appends.md).
