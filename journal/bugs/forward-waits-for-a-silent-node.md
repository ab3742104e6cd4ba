# A forward waited 1.35 s for a node that was known to be silent

**Group.** No way round a silent node or a cut link.

**Found by** logging each slow call while the oracle's node was paused.

**Cause.** A node gave up a forward early only if it had a replica of that bucket. Its beats had told of the silence after 0.4 s, but only elections and clients heard of that.

**Fix.** The router hears of it too. [The figures](../longest-transactions.md).

**Test.** `LongestWaitTest.forACoordinatedUpdateWhileAMachineFallsSilent` fails without the fix. Its first form silenced the oracle's leader and passed either way, since every client was then waiting for a timestamp.
