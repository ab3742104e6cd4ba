# A slow link rolled back a live writer

**Group.** Retries added to the load.

## Found by

A model tester, on 0.3.0.

## How it showed

A lone writer of 8 MiB in 128 rows was rolled back at every attempt over a link of 16 Mbit/s. Another tester saw the same with 81 values at 20 Mbit/s.

## Cause

Renewals queued on the same connection as up to 8 MiB of prewrites.

## Fix

For 30 s after a node was owed over 32 KiB, renewals go to it on a second connection. Counting prewrites as signs of life is too little, since most go to other buckets, and a longer expiry would keep dead locks longer.

## Test

`LinksTest.renewalsDoNotQueueBehindLargeValues`, which failed without the fix, and `ConnectionsTest`.

## Cost

A second connection to a node, for a store whose commits are both large and slow. It closes with the first. Speed was not measured.
