# An S3 session token reached the node's log

**Group.** A library or the system did something unexpected.

**Found by** two model testers, on 90e707d2.

**How it showed.** A file of keys had `aws_session_token: TOKEN==`, and the SDK logged the line up to its first `=`.

**Cause.** The SDK's reader quotes what it can't read.

**Fix.** The SDK logs nothing. Its failures reach the user as errors, without the server's text.

**Test.** `S3FaultsTest.theReaderOfKeyFilesLogsNothingSinceItWouldQuoteTheirLines` failed without the fix. The script now exits 0.

**Cost.** None.
