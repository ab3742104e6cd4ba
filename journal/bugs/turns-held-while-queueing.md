# Many turns were taken one by one, and held while their holder queued

**Group.** Work starved, or waited in a circle.

**Found by** a model tester, in [the fix for slow functions on many hot keys](slow-function-on-many-hot-keys.md), before any release had it.

**How it showed.** In three ways, with no loss of data.

- A function of 1.1 s wrote 1,000 keys and lost one, once. With 16 ms each way, it timed out after 30 s on an idle cluster.
- A worker queued behind 20 others for a hot key. Updates of the 50 cold keys that it also wrote timed out.
- Such a worker in Python was killed. Its cold keys stayed blocked for 15 s.

**Cause.** Turns were taken in key order, a round trip each. Those already taken were renewed for as long as the next one took, by a coordinator too,
which doesn't know whether its client lives.

**Fix.** A transaction queues for one key while it holds none. Then it asks for all the rest at once, as `yielding`: a leader refuses that if an older ticket
holds the key, waits for it, or comes later. The transaction then lets go of all, and queues for that key. So only an older one holds turns while it waits for
a younger one, which rules out deadlock. That wait ends in the same way after 1 s. The limit doubles each time, or slow functions that hold two keys by turns
could starve one that needs both. Python's turns are taken by the same code, in its coordinator.

**Test.** In `HotRowsTest`, these fail without the fix: `aThousandTurnsTakeAFewRoundTrips`, `aWorkerThatQueuesForAHotKeyLeavesItsOtherKeysToOthers`,
`aWorkerThatWaitsForALongRunOfAYoungerOneLeavesItsOtherKeysToOthers`, `aCoordinatorHoldsNoTurnsForAClientThatQueuesAndMayBeDead` and
`aYieldingWaiterIsRefusedWhenAnOlderTicketIsThereOrComes`.

**Cost.** A new field at feature level 4. Each try asks for every turn again. With more than one turn, the start takes a trip to the oracle. A Java client of 0.3.0
still takes turns in key order, so it and an older transaction of a new client can wait 1 s for each other. A coordinator still finishes a dead client's request:
it holds the turns for each try's limit and for the first read, and they pass on 1 s after that.
