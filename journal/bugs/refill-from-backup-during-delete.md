# A refill brought back the keys that were being deleted during its backup

**Group.** A record was missing or forgotten.

**Found by** a model, by reading, during work on 0.4.0. It was a known issue.

**How it showed.** On real processes: a backup during a `delete` of 600,000 keys, and then two lost nodes, one after the other. The refills [brought back](swept-keys-come-back.md) 201,546 keys.

**Cause.** A backup had no commits, so a key that the deletion had yet to reach looked like one that was written after it began, and that it spares.

**Fix.** Each entry of a backup has its commit, and a load passes that on. The refill's plan lists the deletions that were under way at the snapshot and have ended, and the bucket
leaves out a key by the very test that hides it in a survivor. A key with no commit is always kept. Stopped, rewound and restored deletions are not listed, nor any for another cluster's backup.

A key that was old in the backup, and was written again before the deletion reached it, is left out too. That write is lost with the bucket, and without it the deletion had taken the key.

**What is left.** Both keep keys, and lose none.

| case | why |
|---|---|
| The backup, or the link with that key, is from an earlier build | It has no commits. |
| The deletion still runs at the refill | All refilled keys have one commit, so it can take all or none. To leave them out would [notify no observer](sweep-skips-refilled-keys.md) and [outlast a stop](refill-obeys-stopped-delete.md). A second commit for them would touch every rule that goes by a refill's timestamp. Both were rejected by reasoning, and not built. |

**Test.** `LostSweepsFaultsTest.aRefillLeavesOutWhatWasBeingDeletedDuringItsBackup`, which was expected to fail until now, and `IncrementalBackupTest.aRefillLeavesOutWhatADeletionHadYetToTakeFromAnyLink`.
Both fail without the fix. The former's neighbours have splits, two recoveries, a stop, a rewind, a restore and a backup without commits.
`aDeletionThatLastsFromTheBackupUntilTheRefillTakesItsKeys` is expected to fail. On real processes, the scan after each refill equalled that before the loss, with 1,000 keys that were written during the `delete`.

**Cost.** 9 bytes for each key of a backup: the files of that run, with tiny values, grew from 30 to 39 bytes a key. A load sends 8 more, and does not log them. `ScanFilter.dated`, `Load.commits` and `RestorePlan.straddling`.
The backup's format is still 3, since its entries always had that field. Speed was not measured.
