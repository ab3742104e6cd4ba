# The restore of a long chain exhausts the heap

**Group.** Memory or size had no bound.

**Found by** a model tester, on 0.3.0.

**How it showed.** A restore of 8 MiB from 60 links with values of 1 MiB ended a node of 512 MiB, and again at each start.

**Cause.** The merge held a whole entry and 192 KiB of buffers for each link of each part.

**Fix.** It holds only each link's next key, and reads a value when its turn comes. The blocks of `VerifiedStream` start at 8 KiB and double as the file grows, so that
blocks and CRCs together take memory by the square root of a file's size.

**Test.** `ChainTest.aMergeHoldsOneValueAndLittleOfEachLink`: without the fix the merge had read a value of every link before its first key.

**Cost.** Smaller reads while loading. Not measured.
