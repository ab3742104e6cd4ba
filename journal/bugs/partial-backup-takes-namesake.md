# A partial backup gave an observer its dropped namesake's notifications

**Group.** Two cases were taken for one.

**Found by** a model, by reading, as what [an earlier fix](backup-trusts-first-bucket.md) left.

**How it showed.** It was not seen in a run. With `--skip-unavailable`, the buckets that answer within 5 s choose the observers. One that answers later may still have had a dropped observer of the same name, and its notifications were saved under that name.

**Cause.** The node that saves a part knew nothing of which observers had been chosen.

**Fix.** The plan of such a backup records each observer's *birth*, the version that defined it. Whoever saves a part asks each bucket for its births in the snapshot, and leaves out the notifications where they differ.
To ask all buckets again at the end needs no new field. It lost, since a bucket can be silent both times and answer in between.

**Test.** `NamesakeBackupTest` resumes a backup from a plan with a later birth, and restores it. It failed with the comparison taken out. No test makes a real bucket late.

**Cost.** One request for each bucket that has notifications, only with `--skip-unavailable`. 0.5.0 can't read such a plan, so can't resume that backup. A restore does not read it.

**Not covered.** A part that a node of 0.5.0 saves.
