# A recovery undid observers, holds and settings without a word

**Group.** A stale or partial view was trusted.

## Found by

A model tester, on 0.3.0.

## How it showed

An observer, a hold and a longer retention time were acknowledged while node 3 was down. After a recovery from node 3 they were gone, and the report had only a fixed text.

## Cause

The table is rebuilt from the newest copy that is left. It overruled even buckets that had logged later observers, clean-up went on under the older holds,
and a table had no time.

## Fix

- Each node tells `recover` the newest observers that its buckets have logged, and the rebuilt table takes them if its own are older.
- The rebuilt table has a hold, `recovery`, at its fence, for a day. It stands in for a forgotten hold or retention time until the operator has looked.
  A hold without an end lost: it would fill the disks of an operator who overlooks it.
- Each version of the table has its time, and the report says "orders since" that time.

In the tester's own case the orders stay lost, and no fix can keep or name them: they were only ever on the two lost disks, and the survivor's disk is
the same as if they had never been given. Only waiting for every node before each acknowledgement would keep them, and then one dead node would stop all orders.

A surviving replica of the control group was ignored, though it can be ahead of every node's table. Now a node takes the committed table from its own replica while that has no leader.
An order in the unconfirmed end of that log may have been overruled, and could drop an observer, so it is not carried out. The report names its observer, hold, setting or revocation (`LastOrders`), but not a hold's renewal.

An order was also acknowledged before any node outside the control group had it, so even nodes that were up could lack it. Its answer now [waits for their disks](../orders-that-outlive-the-control-group.md).
The tester's own case is among the limits of the promises, so its script is gone.

## Test

`AcknowledgedOrdersFaultsTest` lost all seven kinds of order without that wait. Its plants are `order-acknowledged-unspread`, `order-awaits-no-disk`, `order-retry-awaits-newer-table` and `sweep-begins-unspread`.

`RecoveryFaultsTest.aRebuiltTableKeepsTheObserversThatOnlyBucketsHaveLogged` lost the observer without the fix. It replaces a test that demanded that loss.
In `ForgottenOrdersFaultsTest`, the forgotten hold's snapshot could not be read, and the report had no time.
Its `theOrdersThatOnlyASurvivingControlReplicaHasAreKept` and the next have the plants `recovery-ignores-control-replica` and `recovery-ignores-control-tail`.

## Cost

Old versions stay for up to a day after such a recovery, which takes space and slows listings, as any hold does. Not measured. New fields: `Table.written_millis`
from feature level 4, `NodeInfo.observers` and `last_orders`, and the plan's `observers`, `hold` and `forgotten`.
