# Fast clocks kept a recovery from repeating a deletion

**Group.** A clock was trusted.

**Found by** a tester, which is a model, on real processes.

**How it showed.** A bucket's three nodes had clocks ten minutes fast. One missed a `delete`, and was the survivor. All 1,000 keys came back.

**Cause.** A deletion was repeated only if its lease, a timestamp, was later than the time of day that the survivor had last seen.

**Fix.** A recovery with any survivor repeats every finished deletion since the last whole restore, one for each pair of prefixes. See [the design](../what-a-lost-bucket-gets-back.md).

**Test.** `DeletionsTest.aRecoveryRepeatsADeletionWhateverTheSurvivorsClockSaid`.

**Cost.** Up to 1,024 passes over all keys after such a recovery, four at a time. Rebuilt buckets test each older key that is read against that list, for good. Neither was timed.

The period in doubt had [the same mistake](doubt-starts-late-if-all-clocks-are-ahead.md).
