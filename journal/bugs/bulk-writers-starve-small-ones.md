# Large transactions starved small ones

**Group.** Work starved, or waited in a circle.

**Found by** a model tester, before 0.4.0 was released. The fix for [lock memory](../lock-memory.md) had caused it.

**How it showed.** Beside four transactions of 100,000 tiny keys on nodes of 512 MiB, transactions of two unrelated keys stood still for 15 to 22 s, against 3 to 7 s on 0.3.0.

**Cause.** `LockMemory` admitted by age alone, and a new small transaction is always the youngest.

**Fix.** A leader lets a transaction that would wait take up to 16 KiB of locks. A node gives out a 32nd of `lock-bytes` that way (`SmallLocks`), and takes it back when the locks end.
It gives nothing while a replica's node is full, or has told the transaction to give up its locks, so the heap's bound is the same.

**Test.** `LockMemoryTest.smallTransactionsPassLargeOnesWithinAShareThatTheirEndsFree`: without the fix the first small lock got OVERLOADED. The seeds' values of `lock-bytes` are too small to reach the share.
On a busy machine, the longest stall was 3.9, 4.2 and 4.9 s with the fix, and 10.0 and 14.5 s without.

**Cost.** No format or protocol changes. In one run side by side, the four large transactions all committed, the last after 23.7 s against 22.3 s. In two runs under more load, with no control, one and three of them timed out.
A prewrite doesn't tell its transaction's size, so large ones that wait use the share too: about 140 of them fill it on a node of 512 MiB, and then small ones wait by age again.
