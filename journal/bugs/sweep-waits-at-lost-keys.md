# Sweeps and notifications waited at lost keys

**Found by** a model that read the code for mending. The simulator confirmed it.

**How it showed.** A rewind stopped at a value that no replica had, and any sweep at such a stretch of keys. The rest of that bucket was never done. Workers got none of the notifications that waited on the disk beyond the stretch.

**Cause.** A page that meets a hole fails as a whole, and was tried again from the same key.

**Fix.** `LostSpans` ends a page before the lost keys, and the next one leads past them. A sweep that has skipped any does the rest and then fails, since keys that were written into the stretch later are still there.
An expiry rule goes on. A deletion that a recovery repeats still waits, since it may not end with keys left.

**Tests.** The three cases of `LostRowsTest` that go on beyond a loss, and `ShelfFaultsTest.workersGetTheNotificationsBeyondALostStretch`.

**Cost.** The page before a loss is read twice.
