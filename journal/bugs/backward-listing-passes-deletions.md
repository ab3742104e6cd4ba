# A backward listing passed every deletion, each time

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on 0.6.0.

**How it showed.** After 200,000 deletions from a row's high end, listing one column backwards took 290 ms, against 3 to 15 forwards. That lasted while a hold, a feed or a backup kept the deletions.

**Cause.** Listings in both directions jumped over [dead spans](backup-slows-counter.md), but only forward ones learned them. Two rules about which spans to keep had the same bias:

- A row always kept its last span, which grows in a queue that is read forwards. Backwards, the first one grows.
- Both parts of a span that a write had split counted as empty. Each push onto a stack splits its top span, so after eight pushes a long run could go, and empty pieces stay. The test of a stack showed this forwards too.

**Fix.** `DeadRun` takes a direction, which only decides on which side of a key a bound lies. The check of a claim, which alone keeps a wrong span out, is unchanged.
A row keeps its first and its last span. A span knows its outermost deletions, and the part that has both keeps the count.

**Tests.** Six tests of `KeptDeletionsTest` now run in both directions, and four failed backwards. `pushesOntoAStackDoNotLoseTheRunsBelowThem` failed in both.
`RowsModelTest.listingsAgreeWithAMapBesideLongRunsOfDeletions` compares listings with a map, and demands that they jump. It has a plant.

**Cost.** A row has up to 9 spans in place of 8, each with two more keys.
