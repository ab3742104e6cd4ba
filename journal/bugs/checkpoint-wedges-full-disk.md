# A checkpoint that doesn't fit wedges a full disk

**Group.** Disk space was not counted or not freed.

**Found by** a model tester, on b0310f5c.

**How it showed.** One writer of 60 MB transactions filled a disk of 1 GiB, whose reserve is 64 MiB. Deletions then freed nothing, and puts never
resumed.

**Cause.** The refused transaction's locks go into a checkpoint of 36 to 51 MB, and the next must be written beside it. `CheckpointFiles.save` retried
that for ever on the draining thread, though the locks were long gone and a new checkpoint would have been tiny. Nothing kept room for the locks.

**Fix.** A checkpoint that doesn't fit is skipped: the last one and the log stay, and a new one is tried after 2 s. `Reserve` counts the room that locks will take
for their commits and one checkpoint. A full node soon replaces a checkpoint whose locks have ended.

**Test.** `LongCheckpointTest.oneThatDoesNotFitHoldsUpNeitherRowsNorTheNext`, and in `ReserveTest` `theLogStaysUntilACheckpointFits`, `locksLeaveRoomForTheirCommitsAndACheckpoint`
and `aFullDiskSoonDropsACheckpointWhoseLocksHaveEnded`. Each fails without its part of the fix. The simulator's full disks skip checkpoints too.
In the tester's script, puts now resumed in all six rounds.

**Cost.** Large transactions are refused earlier: in that script, with 108 to 129 MiB free.
