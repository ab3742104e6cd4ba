# A long list of stranded transactions stopped a recovery

## Found by

A model tester, on 0.3.0.

## How it showed

With 1,000 transactions of 16 keys of 2.2 KiB waiting for a lost bucket, the recovery never ended. Its reports were over the limit for a
frame, and nodes of 512 MiB ran out of memory.

## Cause

The list travels whole in each report, in one entry of the control group and in the table's first page. Only the number of locked keys for
each transaction was bounded.

## Fix

The locked keys were always examples, and now share 1 MiB, at which the transactions take turns. Every transaction is still listed, with its
start, its fate and its whole primary.

This is no paging, and the bug is still open for a list whose primaries alone fill a frame: about 4,000 transactions whose shortest key has
8 KiB, or 140,000 with 200 bytes. That is reasoned, and was not run. Pages would not be enough, since every node and client keeps the table
for good. The names have to move out of it.

## Test

`FindingsTest`. Without the fix the list had 35 MB.

## Cost

A report with over 1 MiB of locked keys names fewer than 16 for each transaction, and perhaps none. No change of format.
