# Additions that a rewind or an import puts back are never folded

**Group.** A rule missed a path or another feature.

**Found by** a model tester, on 0.3.0.

**How it showed.** After a hold and a rewind that named the `combiner:` rows, `awaitIdle` returned with a count of 100, not 150. Reading suggested the
same for `export` and `import`, and a test showed it.

**Cause.** Both wrote a queue's records as plain keys. Only `Combiner.add` set the trigger that makes a worker fold them.

**Fix.** A rewind's step triggers the whole queue in the transaction that restores a record. `import` triggers each queue that it wrote after its last
commit, so that no imported number overwrites a fold. At first both skipped a combiner that seemed undefined, since a definition searches its queues. That left [a gap](rewind-misses-new-combiner.md).
To notify on every replica for any put to such a row lost: old and new replicas would differ during an upgrade.

**Test.** `WholeOrNothingTest.additionsThatARewindPutsBackAreFolded` and `importedAdditionsAreFolded`. Without the fix both counts were 0.
`aRewindPutsBackTheQueueOfACombinerThatWasDropped` guards the case of no definition, and passed before too.

**Cost.** One more key for each queue in a step.
