# A combiner that is defined during a rewind misses additions that it puts back

**Group.** A stale or partial view was trusted.

**Found by** a model, in reading the fix for [stranded additions](rewind-strands-additions.md), and shown in the simulator.

**How it showed.** A former leader's step put a queue's record back after the bucket had the definition, and had searched its queues. Nothing was notified.

**Cause.** The step left out the trigger if its own node's table lacked the combiner, since a bucket refused such a trigger. That table can be older than the bucket's definitions.
`import` had the same gap: it went by the first bucket's definitions.

**Fix.** Both always trigger, and a bucket takes the trigger of a whole queue even without that observer. If the definition is applied before the trigger's commit, that notifies.
If not, the record was locked before the definition, whose search finds it. Additions are still refused without a definition, since they trigger only a slot.
Below feature level 4 a rewind goes by the table as before: nodes of 0.3.0 would refuse the step, and their own steps notify of nothing.

**Test.** `RewoundAdditionsTest`, whose first case failed without the fix. Its second, and `WholeOrNothingTest.soAreThoseOfACombinerThatIsDefinedAfterTheImport`, guard the case of no
definition. No test has an import meet the gap.

**Still open** below feature level 4, for the reason above, and no fix was tried. `soDoesOneDuringAnUpgrade` shows the old table, and is expected to fail. No test has a node of 0.3.0 take the step.
A tester, a model, once saw a sum of 741 for 900 after a rewind with one node on 0.3.0. Twelve more rounds passed, so it is only likely that this was the cause.

**Cost.** One more key for each queue of an undefined combiner. A user's own trigger of such a queue, with no column, is no longer refused.
