# The clients of a late relay swamped the oracle, and kept it so

**Group.** Retries added to the load.

## Found by

A model, with `bin/simulate scale --nodes 30 --stores 2000 --speed 0.1 --round-trip 8 --rate 12 --cold`. It was not seen on real processes.

## How it showed

Warm clients committed that load with a p50 of 225 ms. After a cold wake, the cluster committed at most a twelfth of it for the 25 s that we ran. After a flood it committed nothing, though the backlog had gone.

## Cause

A client whose relay was late asked the oracle itself, as did every third retry. So 2,000 clients sent their requests and pings to three nodes. Those were then late for the relay too, and lost their elections.

## Fix

In a cluster with relays, each client picks a node of its own to stand in. The same run is at its offered rate in its third round of 5 s.
Fewer pings, and no new batch of timestamps while one is retried, did not end the collapse, and added little to the fix. Neither was kept.

**Still open:** on 600 nodes the stand-ins themselves swamp the oracle for seconds, since only a relay limits its requests in flight to two. [The run](../full-size.md#again-with-040) recovered by itself.
We built the same limit for every node of a cluster with relays, and took it out again: 600 nodes with two requests each are still too many. With it, four rounds had 109 refusals, and without it none, which only shows how much the runs vary.
The frames showed another cause. That run's three control nodes share a machine, so two of the oracle's replicas were on storage nodes, and those were swamped. With `--apart` nothing was refused, with the limit or without.
`LateRelayTest` has a test of the missing limit, which is expected to fail.

## Test

`LateRelayTest.theClientsOfALateRelaySpreadOverTheOtherNodes`: without the fix, all 150 clients asked the oracle's leader.

## Cost

A client without a working relay takes one more hop for a timestamp, as it would through a relay. Older clients still go to the oracle. No format or message changed.
