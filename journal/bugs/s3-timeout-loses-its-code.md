# Giving up on a throttled S3 server could say "503 null"

**Group.** A report or advice was wrong.

**Found by** `ArchiveTest.throttlingIsWaitedOutButNotForEver`, once, on a crowded machine.

**Cause,** by reading: the message names the last failure, and the end of the time can cut that answer off before its code. It was not reproduced.

**Fix.** An answer with no code does not replace an earlier one of the same status.
