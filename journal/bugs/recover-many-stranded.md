# A long list of stranded transactions stopped a recovery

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

What lost:

- Cutting the locked keys to 1 MiB, which was the first fix. It left transactions with no key named, and the primaries alone could fill a frame.
  It remains below feature level 4, where nodes know no pages.
- Keeping the list in the control group's `Archive`, which would spare the other nodes. A lost control group would take its verdicts along.

## Test

`LongRecoveryListTest`, with changes of leader and a lost control group. Without pages, a message had 2.3 MB where a page has 100 kB, and 27 of 200
transactions had no key named. The tester's script, whose list has 35 MB, passes on real nodes.

## Cost

New fields in the table, the plan and the report, from feature level 4. Every node keeps a long list for good, in memory and in each checkpoint,
and fetches it at five pages a second, during which its table stands still. The `recover` command of 0.3.0 does not show what is in listings.
