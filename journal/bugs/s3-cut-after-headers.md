# One S3 answer that ended after its headers failed a backup

**Group.** A library or the system did something unexpected.

**Found by** a model tester, with a proxy before SeaweedFS, during work on 0.4.0.

**How it showed.** `backup` exited 3 at once with a raw `ConnectionClosedException`, for a listing, a 503, or the end of an upload. Cut 60 bytes later, the same answers were asked for again.

**Cause.** The SDK looks at a body's first byte before it parses it. A failure there is an `UncheckedIOException`, which its retries never see.

**Fix.** `S3Connection.ask` repeats such a call, within the same patience. It also reads a file of keys again for 2 s if that has none: a model had found by reading that one which is rewritten in place fails a backup.
A file that is caught with half a secret still does.

**Test.** `S3FaultsTest.soIsOneThatBreaksOffAfterItsHeaders` and `aFileOfKeysMayBeEmptyForAMoment`, which fail without the fix. The tester's script passes.

**Cost.** A file that really has no keys is refused 2 s later.
