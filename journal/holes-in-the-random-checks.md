# Holes in the random checks

Seven kinds of bug had passed every random check. New ranges of seeds now cover six, so the older seeds keep their workload. `RowsModelTest` covers the one that needs RocksDB.

| hole | check | planted bug | runs that then failed |
|---|---|---|---|
| Backward listings beside erasure under holds | `RowsModelTest` | `backward-listing-keeps-iterator` | 4 of 4. A first form, with few erasure steps, caught nothing. |
| An old disk with an emptied one | `OldBesideEmptied` | `emptied-completes-quorum` | 21 of 25 |
| A zone lost during moves | `ZoneLoss` | `newcomer-gets-own-vote` | 5 of 25 |
| Unequal numbers of loops | `LargeNodeLoss`, and the mixed seeds | `loops-count-in-their-zone` | 7 of 25 |
| Times | `TimeCheck` | `timeline-ends-at-last-ceiling` | 25 of 25 |
| Limited certificates | `Outsider`, `Certificate` | `limited-client-sees-exception` | 5 of 40 |
| Slow links that lose nothing | `SlowLink` | `late-part-sent-again`, `patience-never-grows` | 19 and 5 of 25 |

## What they don't see

- The oracle's leader believed a jump of its own clock by 255 ms, and dated timestamps by it. That is [an open bug](time-of-day.md#what-is-left). The runs therefore use jumps of a second or more.
- Beyond the history that is kept, a time is a guess, and is not judged. Nor is how far timestamps run ahead, so `oracle-follows-own-clock` needs its scripted test.
- Certificates are the production guards on simulated wires, with no TLS, revocation, combiners or limited observers.
- Only links between nodes are slow, and a simulated node never sees bytes queued for its peer.

## Plants that were missed

A run of all 340 plants, at about 4e39daf9, missed `expiry-trusts-one-clock`, `full-node-stays-unproven`, `drop-leaves-locks`, `light-names-rationed` and `recovery-doubt-by-leaders-clock`.
It was stopped before `standby-retains-by-own-timestamps` had a verdict.

- `light-names-rationed` named a test that had been deleted. Another test catches it, and `bin/lint` now refuses a plant whose test is gone.
- `drop-leaves-locks` no longer changed an answer, since a bucket's history of drops keeps an old commit from the successor. What is left of the rule spares a backup the wait for a lease, and `ShelfFaultsTest.aSurveySettlesTheDecidedLocksFromBeforeADrop` shows that.
- `full-node-stays-unproven`: its test dropped the entries for both followers. The leader then needed the full one, and caught it up for that reason. A second case drops only the full one's.
- `expiry-trusts-one-clock`: the oracle now follows most clocks, so the old test no longer moved timestamps. `SweepFaultsTest.timestampsThatJumpAheadExpireNothing` does.
- `recovery-doubt-by-leaders-clock`: the survivor's newest timestamp was a second guard. Its test now puts timestamps ahead too.
- `standby-retains-by-own-timestamps`: its test had not caught it after 200 s. A new one, with a failover of the oracle, does.

A later run, at 33073b6a, caught 363 of 365. The tests of the other two passed with their plants, and the search by seeds was stopped:

- `standby-keeps-later-deletions` had relied on 16 seeds, whose course has changed. `StandbyFaultsTest.soItDoesHalfOfADeletion` scripts the case.
- `restarted-node-keeps-its-tail`: its test spilled the entries before the node had dated them, and that step drops what is on disk. A further case spills them afterwards.

## What the aimed seeds demand, at 0.7.0

| situation | what is demanded, besides right answers |
|---|---|
| A zone is lost at a step of a move | Every group serves without it. |
| The node with the most loops dies | Its buckets are rebuilt, with no wait for its zone. |
| An old disk returns beside an emptied one and a node that lags | The true disk brings every commit back. |
| Old copies of two or three disks return while the control group restarts, with and without relays | The same. |
| A node is refilled or mended over links that are slow, but lose nothing | It gets whole in a time that fits their rate, and no part of a snapshot is sent twice. |
| The oracle fails over, timestamps jump, and one clock is off by a second or more | Times and timestamps fit each other to 250 ms. |
| A node restarts beside one that lags or hangs | Every bucket serves within 15 s. |
| One node gets no table while buckets split and move | No request needs a third forward. |
