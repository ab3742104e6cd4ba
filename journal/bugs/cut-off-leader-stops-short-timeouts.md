# A cut-off node stopped stores with short timeouts

**Group.** No way round a silent node or a cut link.

## Found by

A model tester, on a development version of 0.4.0.

## How it showed

A store with a timeout of 900 ms committed nothing for as long as the oracle's old leader was cut off from the other nodes.

## Cause

That node answered pings, and held each request for 1 s. The call timed out first, and the next began at the same node.

## Fix

After a call has timed out at a replica, the next begins at the one after it. A relay that lets one time out is left for 5 s.

## Test

`LinkFaultsTest.aClientWithAShortTimeoutLeavesANodeThatIsCutOff`. Without the fix, all ten calls failed, at a leader and at a relay.

## Cost

After a timeout at a sound leader, the next request for that group takes a forward. After one at a relay, the store asks the oracle itself for 5 s. Not measured.
