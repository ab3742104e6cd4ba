# A sweep that is always overtaken ignores its timeout

**Group.** A deadline was missing or wrong.

**Found by** a model, in the code, while fixing [a sweep that waited behind repeats](new-sweep-starves-behind-repeats.md). Since that fix it has not been seen on a real cluster.

**Cause.** The control group records a job only if no other sender's has come since its sender looked. `Sweeps.start` then tries again. Each try has the store's timeout, but the loop has none.

**Fix.** No try begins after the store's timeout, and the call throws `UnavailableException`. A restore's submission had the same loop, and shares the fix, with no test of its own.

**Test.** `OvertakenSweepTest`, which fails without the fix. Its stand-in overtakes every try for 30 s, against a timeout of 2 s. The earlier version left one second, and tried timeouts of up to 60 s, which took 67 s once it passed.

**Not covered.** The last try still has a timeout of its own.
