# A recovery rebuilt the oracle twice, and timestamps went back

**Group.** Late, repeated or concurrent work.

**Found by** simulator seed 7050477, at 08193c9d.

**How it showed.** A snapshot read a key, and a later transaction then committed a write of it under that snapshot's timestamp.

**Cause.** A recovery had rebuilt the oracle on one node, which issued timestamps for 1.5 s. That node then lost its disk too, before the table had recorded the new oracle. It came back empty, found that the plan still told it to rebuild the oracle, and did so from the same gauge as before. Buckets had a guard against that, and the oracle had none. An old copy of the disk does the same.

**Fix.** Only a start that has itself gauged in the step before, by a confirmed table, rebuilds the oracle. Any other asks for all nodes to be gauged again. The second gauge is at least 10 s above the first, and is kept beside it, since the first still tells which old starts may have been repeated.

**Test.** `OracleRebuiltTwiceTest`, with an empty disk and with an old one. Without the fix, its timestamps go back by 4 s.

**Not covered.** A recovery in the middle of the upgrade from 0.6.0 works as it did there, since a control leader of that version would not gauge again.

## The review of the fix

A model that had not written the fix ran 16 scripted cases in the simulator, each with one seed.

**One flaw, which the fix brought in.** A recovery gauges twice, and rebuilds the oracle. Its host is then destroyed before the table or any survivor has heard of its timestamps, and `recover` is run again.
The new plan gauged afresh, and so forgot the 10 s that each repeated gauge had added. The checker reported P6. A snapshot from the lost oracle was refused as too old, and no read was wrong.
The remedy is for `RecoveryJob.withGauge` to begin 10 s above the gauges of the unfinished plans that it took over, too. It does so now, and `OracleRebuiltAgainTest` has those cases. No further seeds ran on it beyond CI's.

| The first timestamp afterwards, less the last one before | before the fix | with the fix | with the remedy too |
|---|---|---|---|
| No repeated gauge | 4.4 s | 4.4 s | 6.3 s |
| The host was emptied once | 8.3 s | **-1.7 s** | 10.3 s |
| Twice | 8.4 s | **-11.6 s** | 10.3 s |
| Twice, and a read reached a survivor | 14.7 s | 14.7 s | 14.7 s |

**What held.** In these cases timestamps rose, and the recovery finished:

- Four rebuilds in a row.
- The control group's leader restarts during the first timing, the second gauge or the second timing.
- A copy of the disk that already has the rebuilt oracle comes back. The oracle waits until `recover` is run again.
- The host is listed as lost, has also rebuilt the control group, and restarts during the gauge, with one loop and with two.
- The host's table stays unconfirmed for 10 s. The plan then goes back and forth between its first two stages, and each round adds 10 s: timestamps ended 206 s ahead.

When the control group's leader restarted just after the host, another of its voters, was emptied, no timestamp came within the client's timeout. With 8 s between the two, one did. The restart rule is the likely cause, but that was not traced.

**Not tried.** A twin of the host, wrong clocks, and a cluster in the middle of an upgrade.
