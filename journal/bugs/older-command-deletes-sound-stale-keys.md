# The `doubts delete --all` of 0.7.0 deleted sound keys of a newer cluster

**Group.** Two releases met.

**Found by** a model tester, on real processes, before the release.

**How it showed.** A refill left one key torn. The older command deleted it, and every column of the row in which its transaction had lost a write.

**Cause.** Recoveries [now list many sound keys](../doubts-for-every-reader.md) as `stale`, and only the newer command knew to spare them.

**Fix.** Clients look each key up before they settle it. Newer ones say that they know of such keys, and a node refuses the others that look-up. They can still list the keys, and keep all.

**Test.** `DoubtsBesideOtherWorkFaultsTest.aClientOfLevelSevenCannotSettleTheKeysOfThatRow` failed without it.

**Cost.** One field. An older client can't keep or delete a single such key, though it can write one.
