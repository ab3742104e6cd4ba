# A crash just after the control group was rebuilt left no advice

**Group.** A report or advice was wrong.

**Found by** a model tester of the fix in [old-disk-of-sole-voter](old-disk-of-sole-voter.md), which had brought it, and by seed 168268 on af8fef09.

**How it showed.** `recover` rebuilt the control group on a node that had not been its voter, and that node was killed within 50 ms. `status` asked for the lost nodes, and `recover` timed out each time.

**Cause.** The restarted voter waits for `node trust`. `status` looked for it by the recovery's plan, which no table had yet.

**Fix.** For a group without a leader, `status` looks at every node's replica of a later generation.

**Test.** `DiagnosisTest.theNodeThatRebuiltTheControlGroupIsNamedBeforeAnyTableHasIt`, which fails without the fix.

**Cost.** None.
