# The benchmark failed a commit, and called the store wrong

**Group.** The test was wrong.

**Found by** a model tester, with `lhstore bench crawl --seed 4039283` on 0.7.0.

**How it showed.** One transaction ended with an `ArrayIndexOutOfBoundsException`, and the check then missed its commit. By arithmetic, that is one ten-minute run in four at 150,000 a second.

**Cause.** `Ledger.add` chose a stripe by a sum that overflows for ids within 2^15 of 2^39. It is probably the exception that [bursts.md](../bursts.md#wrong-guesses) saw once, whose message is lost.

**Fix.** `Math.floorMod`.

**Test.** `LedgerTest`.
