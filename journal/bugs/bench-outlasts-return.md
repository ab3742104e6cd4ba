# A bench outlasted its node's return by a heartbeat

**Group.** Late, repeated or concurrent work.

**Found by** `BenchFaultsTest.oneOfThePairDiesJustAfterTheBenchedNodeHasReturned`, once a change to the simulator had shifted its timing. It had passed by luck, and failed on 7 of 20 seeds.

**How it showed.** One of the pair died 30 ms after the benched node had resumed. 14 of 62 groups were still benched, and stopped.

**Cause.** Only a replica's first answer ended its bench at once, and only if its node was beating. An answer that came just before the first beat ended nothing, and the next was no news.

**Fix.** Every answer of a benched replica makes its leader look whether the bench can end, as each heartbeat does.

**Test.** The same, unchanged. It passes on all 20 seeds.

**Cost.** None was seen.
