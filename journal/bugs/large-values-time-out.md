# Of many stores that write large values, some time out

Still open.

## Found by

A model tester, on 0.3.0.

## How it showed

48 stores each wrote 8 MiB values to three nodes of 512 MiB on four busy cores. In one run 45 transactions committed and 35 failed. Twelve stores committed 236 in 60 s, with no failure.

## Cause

A store learns that a node has no room only by sending the whole value. It is refused, or its connection is closed, and it sends the value again within 256 ms.
So the work goes into refusals, and chance picks who gets through. [One store's commits](many-large-commits-time-out.md) wait in line, but those of many stores don't.

## Fix

None yet. Two changes to the client were tried and not kept, since writers still timed out and every retry of a long request would wait for seconds:

| a long request's wait before it is sent again | failed, in two runs on a busy machine |
|---|---|
| Up to 0.5 s for 8 MiB, doubling to 4 s | 11 of 162, and 5 of 158 |
| Up to 1 s, doubling to 4 s, and 0.5 s once it is 8 s old | 14 of 82, and 0 of 156 |

A fix needs turns: a short request that asks a node for room, which is given oldest first, before the value is sent.

## Test

`known-issues/limits/large-values-time-out.sh`, which is expected to fail.

## Cost

None.
