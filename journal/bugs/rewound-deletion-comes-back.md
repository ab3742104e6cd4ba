# A recovery brought back deleted keys that a rewind had left deleted

**Group.** Nothing that is left can know.

**Found by** a model, by reading. The simulator showed it.

**How it shows.** Keys are written after time T, and deleted by a sweep. A rewind to T brings back others, but not these. A survivor that has missed both sweeps has them all again. The report names the deletion.

**Cause.** A repeated deletion spares every key with the rewind's prefixes.

**What failed.** We let it spare only the keys that were last written before T. That passed the test of this bug, but deleted keys that were written both before T and after, which the rewind had brought back. So it was undone.

To tell those apart takes the survivor's versions at T, and a rebuilt bucket serves none from before its recovery. Keeping them, and repeating the rewind before the bucket opens, would be a new stage of recovery. It was not built.
Nor would it do for a rewind that was stopped, or that went to a time in the midst of the deletion: only the lost replicas knew which keys those had reached.

**Fix.** From feature level 7 those keys are [in doubt](../what-a-lost-bucket-gets-back.md#keys-in-doubt), and refused until the operator settles them. That needs no old versions, and destroys nothing.

**Test.** `RevivedKeysFaultsTest.whatARewindLeftOfADeletionIsInDoubt`, which was an expected failure. The next one failed with the attempt.

**Cost.** A key that was written again with the same value is refused too.
