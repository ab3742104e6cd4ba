# `import --finish` missed parked additions

**Group.** A rule missed a path or another feature.

**Found by** a tester (a model), on real nodes.

**How it showed.** After `changes | import` from a cluster that had finished an import of its own, three of four queues never folded. `--finish` gave 0 records.

**Cause.** The index of parked records was an ordinary row, and the changes held the source's deletions in it. A rewind of only the queues parted the two in the same way.

**Fix and cost.** [`--finish` looks at the queues themselves](team-cannot-import-its-combiner.md).

**Test.** `ImportedAdditionsTest.itFindsThoseThatARewindHasParkedAgain`.
