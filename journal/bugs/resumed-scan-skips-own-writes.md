# Python's resumed scan skipped the transaction's own writes

**Group.** A rule missed a path or another feature.

**Found by** a model tester. A scan in pieces, with `after=`, left out 19 of 100 keys that the transaction had overwritten.

**Cause.** The scan gave its own writes after the last stored page. A caller who stopped early had not seen them, and the next piece dropped those before `after`.

**Fix.** A row's listing already merged own writes in order. That merge is now `OwnWrites`, and scans use it too.

**Test.** `test_a_scan_that_is_resumed_gives_all_own_writes`, which failed without the fix.

**Cost.** While own writes lie ahead, each key of a page is hashed to find its place.
