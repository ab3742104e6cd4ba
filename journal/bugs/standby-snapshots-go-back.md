# A standby's snapshots go back, or are too old at once

**Group.** Damage cost more than it had to.

**Found by** [a model that followed a standby's changes](../independent-check-standby.md).

| cause | fix |
|---|---|
| A client numbered a batch of timestamps from the snapshot on, and began there again with the next batch. | The answer says that one timestamp stands for all. |
| Each node offered the snapshot of its own table. | The oracle says which. Every request went there anyway. |
| After a round that was given up, all earlier snapshots were refused, also the one that was still being offered. | Only the gap is refused. The record keeps the last 64. |

**Tests.** In `StandbyFaultsTest`, `noSnapshotIsOlderThanAnEarlierOneFromAnyNode` and `aSnapshotStaysReadableWhenALaterOneIsGivenUp`.

**Not covered.** Clients of 0.4.0 still number their batches. A new leader of the oracle may have an older table than the last had, which [0.6.0 fixes](standby-snapshot-goes-back.md).
