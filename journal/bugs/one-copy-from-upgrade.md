# A copy of a disk from the time of the upgrade was never caught

**Group.** Two releases met.

**Found by** a model that tested [the catching of old copies](../old-copies.md) before its release.

**How it showed.** A disk was copied while its node ran at feature level 5, or the copy was first started with 0.5.0. Put back, it stayed `down` beside two sound nodes, and logged nothing.

**Cause.** The copy had no history, and a longer log than the true disk's last start had found. So it took that start for one on an old copy, and said that it held all.
At level 5 its answer named no batch, so the witness noted nothing, and doubted its next frame again. It never got the table with level 6.

**Fix.** A start that finds no logged history counts as having found no batch. That accuses no disk of lacking its own batches, since none is told of before the history is synced.
Checkpoints keep no starts before then. A folder with a history names its batches whatever its table's level, so its answer is noted.

**Rejected.** To just accept the answer would let two such copies serve, and lose commits. To add the last logged start to the history misses a copy that 0.5.0 has started.

**Test.** `OldCopiesTest.aCopyFromTheTimeOfTheUpgradeIsCaughtAndCatchesUp`.

**Cost.** A disk that is set aside at level 5, while a copy of it reaches level 6, counts as the old one. It keeps its data.
