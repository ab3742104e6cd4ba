# A long list of stranded transactions stopped a recovery

**Group.** Memory or size had no bound.

## Found by

A model tester, on 0.3.0.

## How it showed

With 1,000 transactions of 16 keys of 2.2 KiB waiting for a lost bucket, the recovery never ended. Its reports were over the limit for a
frame, and nodes of 512 MiB ran out of memory.

## Cause

The list travelled whole in each report, in one entry of the control group and in the table's first page. Only the number of locked keys for
each transaction was bounded.

## Fix

It goes in pages of `batch-bytes` on each of its ways.

- A node reports its findings in the order in which it made them. Only the last page says which ranges are done, and a leader takes a page
  only if it has all before it. So a new leader never concludes from a part.
- A list that is too long for the plan goes into the table as `Listing`s, one to an entry. They count only once a step of the plan names
  their number, so a step still takes effect all at once.
- Each listing is a page of the table. Nodes are led to those pages and clients are not. `recover` asks for them.

Below feature level 4, nodes know no pages. There a list of up to 4 MiB travels whole and uncut. A longer one is not sent: the rebuilt buckets serve, the listed
keys stay locked, and `recover` says that it goes on once all nodes are upgraded. A node of 0.3.0 that holds such locks or leads the control group still acts as it always did.

The `recover` command of 0.3.0 shows neither listings nor stopped sweeps, so nodes refuse its plan. It can still join a recovery or show the history, since it only reads the table for that.

What lost:

- Refusing every recovery until the upgrade is finished. Most lists are short, and an outage is a bad time to upgrade.
- Cutting the locked keys to 1 MiB, which was the first fix. It left transactions with no key named, and the primaries alone could fill a frame.
- Keeping the list in the control group's `Archive`, which would spare the other nodes. A lost control group would take its verdicts along.

## Test

`LongRecoveryListTest`, with changes of leader and a lost control group. Without pages, a message had 2.3 MB where a page has 100 kB, and 27 of 200
transactions had no key named. The tester's script, whose list has 35 MB, passes on real nodes.
Its two cases at feature level 3 had keys cut off, and replace `FindingsTest`. `OldReleaseTest` has the old command's plan.

## Cost

New fields in the table, the plan and the report, from feature level 4. Every node keeps a long list for good, in memory and in each checkpoint,
and fetches it at five pages a second, during which its table stands still. Before the upgrade is finished, a list of over 4 MiB waits for it.
