# A few hot values stopped erasure

**Group.** Memory or size had no bound.

**Found by** a model tester. Ten values of 1.1 KB were rewritten 8,000 times under a hold. Erasure then took a whole core and stood still, on a node with 88 MB.

**Cause.** For each record of a value file, the blanking walked down its key's versions from the newest: 320 million lookups here. Its budget counted one for each record.

**Fix.** `LiveValues` walks down a key once for 256 MiB of files, and remembers the addresses that it meets. Each lookup counts, and a walk goes on in the next call.
Only a mend can make a dead record live again, so the walks begin anew after one.

One walk for each file lost by arithmetic: it would still have missed the tester's deadline. The order of addresses is no guide either, since a mend mixes old records with new ones.

**Test.** `ErasureTest.aLargeValueThatIsWrittenVeryOftenUnderAHoldStopsNothing`.

**Cost.** Up to about 12 MB of heap during a step, by arithmetic. A key with many GB of held versions is still walked once for each 256 MiB.
