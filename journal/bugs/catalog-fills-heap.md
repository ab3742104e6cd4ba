# A catalog of many points filled a node's heap

**Group.** Memory or size had no bound.

**Found by** a model that [read the code](../continuous-backup-check.md). A full heap ends a node, and the job would then have gone to the next.

**Cause.** Each read unpacked the whole text before it parsed it. The taker of points, the pruner and both merges each had their own copy of every link, and built maps and sets of them all.

**Fix.** The text is parsed as it is unpacked. A place remembers the last catalog by its digest, so all four share one set of links. A sorted list replaces the map, and only links that are not kept points enter a set.
The limit falls from a million points to 604,800, which is `--every 1s` with the default `--keep`. A much lower one would have been the smaller change, but would have refused that command.

**Test.** `LargeCatalogTest` has 100,000 points in a heap of 28 MiB, and ran out of it without the fix.
A real node of 512 MiB got a catalog of 604,000 made-up points, and went on adding points for a minute beside a checked crawl.

**What is left.** Each point still writes the whole catalog, there 20 MB, so one came only about every 25 s on a crowded machine. The node was set aside as slow for 20 s.
