# An addition to another cluster's table held up its queue

**Group.** Two cases were taken for one.

**Found by** a model tester, on real processes.

**How it showed.** A program kept its `Table` after the cluster was replaced. One addition to it committed, and 200 others in that queue were not folded within 90 s.

**Cause.** A node took any id above the highest that it knew for news that it lacked, and answered "retry" for ever.

**Fix.** It asks the control group, and refuses an id that this lacks too. So the addition is refused, and a fold passes over one that is stored already. During a restore, and at a standby, the table may still come, so the answer stays "retry".

**Test.** `ReplacedTablesTest.additionsToADroppedOrAForeignTableAreRefused`.

**Cost.** While it meets unknown ids, each loop asks the control group up to ten times a second.
