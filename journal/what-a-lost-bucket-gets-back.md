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

## Keys in doubt

Those rules left the cases in which nothing says what a sweep took. Two histories, in which it did and did not reach a key, leave the survivor the same. To delete the key loses data in one, and to show it revives it in the other.
To record each step before it is taken would not tell whether it committed, and to record it afterwards leaves the same gap. So from feature level 7 such a key is [refused](keys-in-doubt.md) until somebody settles it.
`RevivedKeys` adds one rule for each such sweep, in the change that gives the recovery its timestamp or opens the refill. A rule is the sweep's prefixes and a span of commits, so it costs the same for any number of keys. What is known to be deleted stays hidden.

| the sweep | the keys in doubt |
|---|---|
| A deletion or a rule's pass that runs, was stopped, or may be partly rewound | All that were due to it |
| A rewind | Those written between its target and its beginning. That includes [what it left of a deletion](bugs/rewound-deletion-comes-back.md), so one whole rewind to before a deletion leaves the older keys sound. |
| One that a rebuilt control group finds running | All that it could have reached by the recovery. Its order is [on the nodes' disks before it begins](orders-that-outlive-the-control-group.md). |
| Any that is forgotten, after 1,024 later jobs | All from before the oldest that is remembered |
| One that is stopped while a refill loads | The refilled keys that were due to it |
| A combiner's fold, which deletes additions | All additions that came back |

A survivor's range is left out if the sweep's lease had ended before the first commit that it may lack. Otherwise a stop of a year ago would leave doubt at every recovery.

| option | why it lost, by reasoning |
|---|---|
| Hide a running sweep's keys in a survivor, as in a refill | They would have to be deleted even if it is stopped. A refusal destroys nothing, and the sweep ends it as it goes. |
| Refuse the whole recovery, as a refill is refused | There is no other backup to name, and the bucket's other keys would wait too. |
| List the keys one by one in the table | A sweep can have millions. |

## What is left

- A deletion that no surviving node has heard of is lost like any other write.
- A key that a lost rewind had brought back may be missing, like any other lost write.
- A sweep's keys are in doubt even if it was stopped before its first step. A rule that no key matches any more stays until `doubts keep --all`.
- With `--allow-deleted-keys`, the operator has chosen, and a refill refuses no key for a sweep that was stopped before it.
