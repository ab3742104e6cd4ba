# Each Python listing passed all of its transaction's writes

**Group.** Memory or size had no bound.

**Found by** a model tester. After 90,000 writes to other rows, a listing took 8 to 15 times the CPU.

**Cause.** The writes are a dictionary, which each listing filtered.

**Fix.** From a transaction's first listing on, `Writes` keeps each row's columns sorted. A listing takes its range by bisection, and stops at its limit, so many writes to its own row cost it nothing either. A transaction that never lists keeps no such index.
A scan still passes all writes once, since it passes the whole store too.

**Measured** once each: after 90,000 writes a listing took 0.31 ms of CPU, against 5.55 before. With no writes it took 0.25, against 0.32.

**Test.** `test_own_writes.py` counts the keys that are looked at, and compares random ranges with a model, writes that were taken back included.
