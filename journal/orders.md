# Orders that take effect once

A client sends an order to another node when the first is slow, and the first copy may still arrive. Orders named a hold, an observer or a node,
and not its version, so that copy undid whatever had been ordered since.

An order now has a *stamp*: a random id, and the version of a table that the control group's leader confirmed after the call began. The control group
logs a *receipt* for it, with the change that it makes, and answers when that is durable.

- A copy whose id has a receipt gets the first answer again.
- An order is put back if another about the same thing was recorded after its version. Its sender reads the version again.
- Refusals and orders that change nothing have receipts too. Otherwise a refused order could succeed later, and `undrain` would not stop a `drain` that had timed out.
- The last 4,096 receipts are kept. An order from before those, or from before the control group was rebuilt, is not carried out, and its outcome is unknown.

Receipts and the last 1,024 ended jobs are in the control group's state, and not in the table that every client fetches.

## Options that lost

| option | why |
|---|---|
| Not resending | The first copy is the late one. |
| One count for all orders | Of many clients with unrelated orders, only one would get through in each round. |
| Tickets from the oracle | A dead node must be removable while the oracle has no quorum. |
| Receipts in the leader's memory | Each change of leader would make the orders in flight unknown. |
| A version in each hold and observer | What was released or dropped has no record to carry one. |
| More ended jobs in the table | Every delta carries them all. |

## Cost

An order takes one more round trip, and waits for the leader's next pass, up to 50 ms in a small cluster. Speed was not measured. `define` needs the control group even
if the observer exists, and so do `configure` with no option and `Admin.configuration`. The control group's log has a new field from feature level 4.

## What is left

Until a cluster has level 4, and from a client of 0.3.0 or earlier, orders have no stamp, and a late copy still takes effect. Nothing in such a copy tells it from a new order.
An order whose command was killed can take effect until its timeout, even after a later one about another thing.
