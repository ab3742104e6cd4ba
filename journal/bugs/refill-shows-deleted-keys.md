# A refill showed keys that a running deletion had taken

**Group.** A rule missed a path or another feature.

**Found by** a tester, which is a model, on real processes. It was a known limit.

**How it showed.** After `recover --backup`, a scan gave 125,059 keys that an earlier one had seen deleted. They were gone again 6 s later. Had the deletion been stopped, they would have stayed.

**Cause.** The buckets opened with those keys, and the deletion only started over.

**Fix.** The change that opens a refill lists the commits that are due to a running deletion or rule in the recovery's plan. So they are hidden like the keys of a repeated deletion. The sweep still deletes them by transactions, and a repetition does if that is stopped. See [the design](../what-a-lost-bucket-gets-back.md).

**Test.** `RevivedKeysFaultsTest.aRefillNeverShowsTheKeysOfARunningSweepEvenIfThatIsStoppedLater`.

**Cost.** A stop after the refill no longer spares those keys: stop the sweep first. One more pass for each such sweep.

**A leader with an old table** still showed them, since only the table says what is hidden. From feature level 7 the opening logs the table's version, and a leader with an older one serves no reads.
`DoubtfulSweepsFaultsTest.aLeaderWhoseTableIsOlderThanTheRefillsOpeningShowsNoKey` fails with the plant `refill-opens-without-table`.
