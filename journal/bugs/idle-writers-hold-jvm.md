# A starved writer of rows held the whole JVM

**Group.** Work starved, or waited in a circle.

**Found by** a model that did not write the code, before any release had it.

While a loop had a core to itself, the Java threads that write the rows were in Linux's [idle class](../spare-cores.md). The argument was that the loop's core is free at a safepoint.
It is not free if another program has just begun to use it. And the thread that would take the writers out of that class is a Java thread, which the safepoint stops too. [This has happened before.](idle-class-thread-holds-jvm.md)

One node of 2 GiB with one replica ran `crawl` in a closed loop, on four cores of a crowded machine. Eight busy shell loops then began on those cores.

| | trials | longest waits for a safepoint |
|---|--:|---|
| The node had put the writers in that class. They left it after 0.6 to 2.3 s. | 6 | 462 and 101 ms, both in one trial |
| `chrt` kept them there for 4 s, which the node would not | 10 | 3.3, 2.4 and 2.1 s |
| The same for 2.5 s, with one shell loop for a core, in another session than the node's, and at a third of the load | 8 | under 1 ms |

No writer stayed in that class, and no answer was wrong. One replica shows nothing about elections.

The last row differs since Linux's autogroups, like cgroups, divide a core between groups first. The idle class counts only within the node's own group.

**Fix.** An earlier recall would make this rarer, and no shorter. So no Java thread enters that class any more, and the writers get nice 10 instead.
Linux weighs that 110 against an ordinary thread's 1,024, and the idle class 3. The author of the fix then repeated the first row eight times, each while the writers were giving way. The longest waits were 60 and 39 ms, and the other six trials stayed under 5.

**Test.** `SpareCoresTest` demands that a writer which gives way is not in the idle class. No test times a safepoint.
