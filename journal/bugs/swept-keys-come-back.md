# Keys that a finished sweep deleted came back after a recovery

**Group.** A record was missing or forgotten.

## Found by

A model, in the manual's caveats of 0.3.0.

## How it showed

A survivor that was down during a `delete` has the keys, and so has a backup from before it. A first change only made the report name the sweeps.

## Cause

A sweep's deletions are writes, and were lost with the other writes of the period in doubt. But the control group still knows what they were.

## Fix

A deletion takes only keys that were last written before its timestamp, so it can be repeated at that timestamp without taking a new key.
The recovery's plan lists the finished deletions that reach into the period in doubt. A rebuilt bucket hides their keys from its first answer on, and the control group runs each again, four at a time.
To repeat them without hiding lost: the keys would be readable for as long as a pass takes.

Refilled keys all count as new, so there the bucket leaves them out as it loads: every key in a backup is older than a deletion that began after it. The restore's count of keys includes them.

A rebuilt control group lists those of its table, and [those that have left it](rebuilt-control-forgets-deletes.md). A rewind that it has forgotten is one more write of the period in doubt.

It leaves out what it can't know to be wanted, and the report names those as before:

| case | why |
|---|---|
| A rewind may have brought the keys back | The survivor or the backup may have the only right values. |
| The control group is lost before the other nodes hear of the deletion's end | Their table can't tell it from one that was stopped. The report names it as stopped. That now takes [2 s in which none can be told](deletion-done-before-nodes-hear.md). |
| The backup was taken during the deletion, and has no commits, or the deletion still runs | [The other cases are fixed](refill-from-backup-during-delete.md). |
| Expiry rules | One that runs deletes a survivor's keys again. Refilled keys count as new, as restored ones do. |

## Test

`LostSweepsFaultsTest`: without the fix, the survivor and the refill had all the keys. `aDeletionThatWasRewoundIsNotRepeated` guards the exception, and the cases of an end that nobody heard of and of a deletion that lasts from the backup to the refill are expected to fail.

## Cost

From feature level 4: `RecoveryPlan.deletions`, `RestorePlan.deletions` and `SweepTask.again`. Each repeated deletion passes over all keys. Reads of a rebuilt bucket compare their key with those prefixes for good. Not measured.
