# Additions that a rewind or an import puts back are never folded

**Found by** a model tester, on 0.3.0.

**How it showed.** After a hold and a rewind that named the `combiner:` rows, `awaitIdle` returned with a count of 100, not 150. Reading suggested the
same for `export` and `import`, and a test showed it.

**Cause.** Both wrote a queue's records as plain keys. Only `Combiner.add` set the trigger that makes a worker fold them.

**Fix.** A rewind's step triggers the whole queue in the transaction that restores a record. `import` triggers each queue that it wrote after its last
commit, so that no imported number overwrites a fold. Both skip a combiner that is not defined, since a definition searches its queues. A rewind goes
by its node's table, so a definition that falls between one step's look at the table and its locks can still miss that step's records; defining the
combiner again finds them. `RewoundAdditionsTest` shows that with a former leader, and is expected to fail. To notify on every replica for any put to such a row lost: old and new replicas would differ during an upgrade.

**Test.** `WholeOrNothingTest.additionsThatARewindPutsBackAreFolded` and `importedAdditionsAreFolded`. Without the fix both counts were 0.
`aRewindPutsBackTheQueueOfACombinerThatWasDropped` guards the skip, and passed before too.

**Cost.** One more key for each queue in a step.
