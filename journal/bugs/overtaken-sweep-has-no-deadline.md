# A sweep that is always overtaken ignores its timeout

**Found by** a model, in the code, while fixing [a sweep that waited behind repeats](new-sweep-starves-behind-repeats.md). Since that fix it has not been seen on a real cluster.

**Cause.** The control group records a job only if no other sender's has come since its sender looked. `Sweeps.start` then tries again. Each try has the store's timeout, but the loop has none.

**Still open.** No fix was tried. The loop needs one deadline, and then an `UnavailableException`.

**Test.** `OvertakenSweepTest` is expected to fail. Its stand-in for a node overtakes every try until a second after the timeout, and the client still submits then.
