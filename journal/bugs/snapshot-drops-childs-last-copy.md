# A parent's snapshot drops the last sound copy of a child's key

**Group.** Damage cost more than it had to.

**Found by** a test aimed at where [the last fix](snapshot-replaces-last-sound-copy.md) meets splits.

**How it showed.** Two replicas were damaged in one key, and the third had missed the split that took the key to another bucket. It accepted the parent's snapshot, which cleared both halves.

**Cause.** The sender checked the rows that it would send. The receiver gives up the rows that it has, which are more. The child may have other nodes by then, so the sender can't check those.

**Fix.** The replica that is about to lose rows asks. For each part that was split off and that the table still gives to its node, a replica that has applied more must have read its own through and found them sound.
Until then it refuses the offer. If all say that they have no newer rows, there is nobody to mend, and it goes on.

| option | against it |
|---|---|
| Clear only the parent's half, and keep the rest for the children's snapshots | Rows with no replica need a claim in the log and the checkpoint, and an end for each way in which a child can leave without ever arriving. Each way that is missed leaks them past erasure. Not built. |
| The sender checks its children too | It may not have them. |
| **Ask before giving anything up** | Chosen. The rows keep their owner, so a restart needs no code. The parent waits too: one more offer as a rule, and as long as the child does if that is damaged. |

**Siblings.**

- A full disk gave up a replica on its leader's word about the log alone. It now asks in the same way.
- A move removed a voter while the leader had a hole. It now waits, and if one that stays is down or behind, the leader first reads its rows through.
- `node remove` of a dead node did not give its copy up, as the manual said. A mend waited until the node was removed, which waited for the move, which waited for the mend.
- A replica that stays behind keeps deleted values, and nothing said so. Past the deadline it now counts as late erasure.

**Tests.** In `MendFaultsTest`, the three from `norIfTheKeyHasGoneToAnotherBucketMeanwhile` on, `aMoveDoesNotRemoveTheLastSoundCopy` and `removingADeadNodeGivesUpItsCopy`; and `ReserveTest.itKeepsThemIfTheyAreTheLastSoundCopyOfAKey`.

**Not covered.** A reading counts for a minute, and a replica drops its rows before the snapshot has arrived. So a key was still lost if both other copies went bad in that time, [until the rows were kept](snapshot-clears-before-it-arrives.md).
