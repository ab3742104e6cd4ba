# A rewind that brought back no key made a refill forget deletions

**Group.** Two cases were taken for one.

**Found by** a tester, which is a model, on real processes. 0.5.0 has it too.

**How it showed.** A rule took all keys, and a rewind to a later time changed none. A refill exited with 0 and brought back 491 of 1,000. So it did after a `delete`, and a rewind to before the keys were written.

**Cause.** A rewind that *may* have brought keys back counted as having done so. The sweep also left the list from which the refill's check takes its doubts.

**Fix.** A rewind that has ended with an exact count of no keys is ignored. One that started over is not: it may have found the keys already back with a survivor, and to delete those would lose them.
After any other, a deleted key is loaded only if the last rewind surely brought it back: it finished, began after the sweep's end, and went to a time when the key had that value and could not yet be taken.
Otherwise the refill is refused. So it is if the backup has a value that a rewind may have undone.

To leave out every key that was due at the rewind's time lost by reasoning: a rule can lag, so the rewind may have brought such a key back.

**Test.** `KeysInDoubtTest.aRewindExcusesADeletedKeyOnlyIfItHasSurelyBroughtItBack` and `aValueThatARewindHasUndoneIsNotLoaded`.

**Cost.** After such a rewind, a refill reads the backup once more, and may need `--allow-deleted-keys`.
