# A lost value hides its older versions

**Group.** Damage cost more than it had to.

**Found by** a model, from reading.

**How it showed.** In the simulator, a key's newest value was damaged on all replicas. Its earlier version was sound, but counted as lost too.

**Cause.** A hole had only a last timestamp.

**Fix.** A value's hole also has a first one. Gets and scans before that are served. It is saved with the rows, and travels in snapshots. A node of 0.5.0 ignores it, and so refuses more.

**Test.** `LostRowsTest.aVersionBeforeALostOneStaysReadable` and `DamagedRowsTest.onlyTheReadsThatNeedABadValueAreRefused`.

**Cost.** Eight bytes for each hole.

**Not covered.** Sound versions between two lost ones are refused. So are the older ones after a mend from a replica that was damaged in the same key.
