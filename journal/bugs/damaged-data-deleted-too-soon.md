# `damaged/` is deleted although it is the last copy

**Group.** Damage cost more than it had to.

**Found by** a model, from reading the code.

**How it showed.** In three ways. A second damage replaced `damaged/` by a refill that had hardly begun. A recovery, or a new `init`, "refilled" the node without the keys that only
`damaged/` had, and it went 18 hours later, or at once on a full disk. And until then, nothing could read those keys.

**Cause.** The rule asked only whether the node had its groups back, not whether they had their history.

**Fix.** Each damage gets a folder of its own. Sound contents are labelled with their generation, and go by themselves only in that one, under a table that a quorum has confirmed.
Otherwise `status` warns, and `lhstore node rescue` prints the keys.

**Test.** `DataFolderTest.aSecondDamageKeepsWhatTheFirstSetAside` and two tests of `DamagedDataWatchTest` fail without it. `RescueCommandTest` loses the log of an only replica, recovers, and imports all keys again.
A fourth guess was wrong: a node whose bucket has no other replica up does count as refilling.

**Cost.** After a recovery an operator must delete `damaged/`, even if it has nothing that the cluster lacks. On a full disk the refill waits for that.

**Not covered.** Data that 0.4.0 set aside has no label, and gets that of the first generation that it meets. No test has the stale table.
