# A deletion whose command had been killed took later writes

**Group.** Late, repeated or concurrent work.

**Found by** a model, by reading. A model tester then showed it on real processes.

**How it showed.** A proxy held a `delete` order back, and the operator killed the hanging command. `sweeps` showed nothing, so programs wrote under that prefix again. Then the order arrived, and took those keys.

**Cause.** The control group took a sweep's timestamp when it began the sweep, however late that was.

**Fix.** `Sweeps.start` takes a timestamp before it first sends a deletion or a rewind. That is the sweep's timestamp, unless it is ahead of the oracle. Only the lease counts from the present.
So refills, recoveries and backups, which all go by the sweep's timestamp, need no second one.

| also weighed | why not |
|---|---|
| Withdraw the order in a shutdown hook | `kill -9` runs none, and the withdrawal can be held back too. |
| Let any later order, or `sweeps`, cancel those under way | A write needs neither before it. |
| Lower only `written_before` | A recovery repeats a deletion at its `timestamp`, and would have taken the spared keys. |

**Test.** `LateSweepOrderTest` for the nodes, and `OvertakenSweepTest.everyTryCarriesATimestampFromBeforeTheFirst` for the client. Both failed without the fix.

**Cost.** One more request. These commands now need the oracle to be recorded, and not only to begin.

**Not covered.** A command or a control leader of 0.5.0 counts as before. The late order still takes the older keys, which [nothing can prevent](../beyond-any-fix.md).
An expiry rule is meant for later writes too. After a killed `expire set`, `expire drop` also cancels an order that is still on its way.
