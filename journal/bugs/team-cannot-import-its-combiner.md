# A team could not import its own combiner's queues

**Group.** A rule missed a path or another feature.

**Found by** a tester (a model), on real nodes.

**How it showed.** With the rights that the manual gives, `import` of an exported queue and `import --finish` were forbidden.

**Cause.** Both used the row `combiner:imported`, an index of all teams' parked records.

**Fix.** There is no index. `--finish` scans the rows that begin with `combiner:`, or those of them that its certificate may write. It stops at a record that is garbled, and names it.

An index for each combiner would have needed a list of the combiners, which need not be defined. It could also [fall out of step](finish-misses-parked-additions.md) as the old one did.

**Test.** `ImportedAdditionsTest.aTeamNeedsOnlyTheRightsToItsCombiner`.

**Cost.** `--finish` passes over every key of the cluster, as `export --row-prefix` does, once for each such prefix of its certificate. It then reads each parked record with a request of its own.
