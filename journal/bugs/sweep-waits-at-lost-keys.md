# Sweeps and notifications waited at lost keys

**Group.** Damage cost more than it had to.

**Found by** a model that read the code for mending. The simulator confirmed it.

**How it showed.** A rewind stopped at a value that no replica had, and any sweep at such a stretch of keys. The rest of that bucket was never done. Workers got none of the notifications that waited on the disk beyond the stretch.

**Cause.** A page that meets a hole fails as a whole, and was tried again from the same key.

**Fix.** `LostSpans` ends a page before the lost keys, and the next one leads past them. A sweep that has skipped any does the rest and then fails, since keys that were written into the stretch later are still there.
An expiry rule goes on.

A deletion that a recovery repeats does the rest of the bucket too, and then goes back to the first stretch and waits there. To let it fail like the others lost: it hides its keys only until it ends, so a stretch that was mended later would bring deleted keys back.

**Tests.** The three cases of `LostRowsTest` that go on beyond a loss, and `ShelfFaultsTest.workersGetTheNotificationsBeyondALostStretch`.
Without its fix, `LostSweepsFaultsTest.aRepeatedDeletionGoesBeyondALostStretchAndEndsOnlyWhenThatIsBack` saw no key leave the disks.

**Cost.** The page before a loss is read twice. A repeated deletion also reads the rest of the bucket twice.
