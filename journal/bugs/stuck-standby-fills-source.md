# A stuck standby filled its source's disk

**Group.** Disk space was not counted or not freed.

**Found by** a tester, a model, on real processes.

**How it showed.** One node of a standby with one replica died. The source then had 656 MB for 20 MB of keys, and refused writes.

**Cause.** The standby's control group kept the round's snapshot open at the source, or held, for as long as it lived itself.

**Fix.** When the source has answered 30 times, once a second, and no bucket's progress has changed, the standby lets the snapshot go. A first copy only stops renewing its hold, which lasts 30 minutes.
It begins no other round until a bucket has moved. One that can work again and finds the snapshot gone logs just that, which counts as a move.

| option | verdict |
|---|---|
| Give the round up, and begin the next | The sound buckets would gather a version of each key for each round, and fill the standby's disks. |
| Judge by the table, which knows dead nodes and full disks | It knows only some of the ways to be stuck. |
| A time limit for a round | A long catch-up would never end. |

**Test.** `StandbyFaultsTest.aStuckOneLetsItsSourceCleanUpAndCatchesUpLater`, with and without a hold.

**Cost.** A bucket that was stuck may have to copy its part of the round again. If it is the source that can't give some key, the standby does begin a new round each time that the source has cleaned up the last.
