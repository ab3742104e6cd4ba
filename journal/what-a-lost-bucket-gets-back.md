# What a lost bucket gets back

[The first design](deletes-that-stay.md) redid a deletion only if a chain of guesses allowed it: by a survivor's clock, by a rule's state, and by whose backup it was. Eight bugs came of that.
A model made these changes. Only the chosen designs were built, and the others lost by reasoning.

## The rules

`Deletions` now answers for the recovery, the refill and the refill's check alike.

1. **A survivor may lack any deletion.** All finished deletions and whole passes since the last whole restore are hidden and repeated. To repeat one at its own timestamp takes nothing that it had spared.
2. **A backup's key is as old as its commit or the last whole restore, whichever is later.** A restore's timestamp is above all of its backup, so that covers another cluster's backup too.
3. **A rewind excuses only its own keys.** A deletion used to be dropped if a rewind touched any part of it. Now it lists such rewinds, and spares their prefixes. Older nodes would ignore that list, so it needs feature level 6.
4. **A sweep that runs as a refill opens has taken all that is due to it.** It could have, so that is a history which readers may see. To show the keys is not, since it may have deleted them before the loss.
5. **Where a refill would have to guess, it is refused:** after a stopped sweep, beyond the 1,024 jobs that are remembered, and for a backup that a restore has undone.
6. **Only what a pass has recorded is taken again.** The first version worked out which refills a rule must have taken, and [deleted live keys](bugs/recovery-deletes-keys-of-old-refill.md).
7. **A rewind leaves doubt, unless it changed nothing.** [The first version](bugs/rewind-cancels-deletions-in-refill.md) took it as proof that the keys were back. Now a refill is refused, and a recovery's report names the sweep.

| option | why it lost |
|---|---|
| Compare a deletion's end with the survivor's highest timestamp | It needs no clock, and would save most repetitions. But it is one more guess, about locks whose records are lost. It is the next step if the repetitions prove too slow. |
| Leave a running deletion's keys out of the load | No observer or feed would hear of those that it had yet to reach. |
| Hide those keys only while the sweep runs | A stop would bring them back, and a snapshot would change its answer. |
| Let `recover` wait for the sweep | Other readers would still see the keys. |
| Refuse to stop a sweep that has refilled keys to take | The stop may be meant to save the other buckets' keys. |

## What is left

- **A survivor brings back what an unfinished sweep took in its period in doubt.** A sweep that goes on takes it again, and one that was stopped is [repeated only as far as the nodes reported](bugs/stopped-deletion-keys-come-back.md). Only the lost replicas knew which keys it took beyond that.
  Two histories, in which the sweep did and did not reach a key before its stop, leave the survivor the same. To delete the key loses data in one, and to keep it revives it in the other.
  To record each step before it is taken would not tell whether it committed, and to record it afterwards leaves the same gap.
  So these deletions are lost like any other write of that period. `RevivedKeysFaultsTest.aSurvivorLacksWhatAStoppedDeletionTook` shows it.
- So it does with a deletion that no surviving node has heard of, or that it has missed together with 1,024 later jobs.
- So it does under the prefixes of a rewind that changed some key, and may have undone the sweep. The report says so. [An attempt at that](bugs/rewound-deletion-comes-back.md) deleted live keys.
- A deletion that is stopped while a refill loads spares its keys there, without the refusal.
- The refusals are made by whoever directs the refill. A node or command of 0.5.0 makes only its own.
