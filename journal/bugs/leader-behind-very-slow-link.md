# A node that hears nothing for seconds at a time keeps leading

**Group.** Work starved, or waited in a circle.

**Open.** **Found by** the simulator's runs for [laggards](../laggards.md). It was not tried on real processes. Nothing was lost.

**How it showed.** One node's incoming link took 2 s for each value. In 3 of 200 runs, some buckets took no commit for 30 s, with or without a restart elsewhere. Of 600 later runs, 17 failed.

**Cause,** from traces of an earlier form, in which it was far more frequent. Its followers' answers queue behind the values, so it steps down. Its own frames leave at once, so it is elected again, every 3 s. If it leads the control group, it takes the gaps for the others' faults, calls them flapping, and is handed their groups.

**Fix.** None. Making it give up the control group once most nodes' beats come late did not help: the last beat of each burst looks punctual.

**Test.** `LaggardTest.aLeaderThatHearsNoAcknowledgementsLeavesItsBucketToTheOthers` is expected to fail. It holds back only the acknowledgements, so it needs no lucky seed.
The random runs were those of `RestartBesideLaggard`, with values eight times as large.
