# Of many stores that write large values, some timed out

**Group.** Retries added to the load.

## Found by

A model tester, on 0.3.0.

## How it showed

48 stores each wrote 8 MiB values to three nodes of 512 MiB on four busy cores. In one run 45 transactions committed and 35 failed. Twelve stores committed 236 in 60 s, with no failure.

## Cause

A store learns that a node has no room only by sending the whole value. It is refused, or its connection is closed, and it sends the value again within 256 ms.
So the work goes into refusals, and chance picks who gets through. [One store's commits](many-large-commits-time-out.md) wait in line, but those of many stores don't.

## Fix

Turns. Before each copy of a value of 1 MiB or more, a client asks the key's leader for room. `ValueRoom` gives half of the node's `backlog-bytes` at a time,
oldest transaction first, until the prewrite is answered. What would refuse the prewrite refuses the short request already. Python asks through its coordinator.

Before that, two changes to the client were tried and not kept, since writers still timed out and every retry of a long request would wait for seconds:

| a long request's wait before it is sent again | failed, in two runs on a busy machine |
|---|---|
| Up to 0.5 s for 8 MiB, doubling to 4 s | 11 of 162, and 5 of 158 |
| Up to 1 s, doubling to 4 s, and 0.5 s once it is 8 s old | 14 of 82, and 0 of 156 |

## Test

In `LargeValuesTest`, `eachIsSentOnceAndTheOldestGoesFirst` fails without the fix. Python has `test_only_a_large_value_waits_for_room`.
These are single runs of the 48 writers, for 25 s on four cores of a busy machine, at a raised priority:

| client | failed before | failed after |
|---|---|---|
| Java | 16 of 86 | 0 of 296 |
| Python | 9 of 128, with only its coordinator asking | 0 of 258 |

A first draft had 24 and 33 failures at normal priority, with four runnable threads for each core. It had a bug, now fixed, that broke the client's
resending. That load was not run again. Writers still time out if the cluster can't serve the whole queue within their timeout.

## Cost

A round trip for each large value, and two for Python's first. A writer that dies with its room holds up a small node's large values for up to 3 s.
It needs feature level 4. Older clients don't ask, and so pass the queue.
