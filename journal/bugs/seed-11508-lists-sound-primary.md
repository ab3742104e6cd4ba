# A recovery listed a transaction whose primary's bucket was not lost (open)

**Found by** the simulator, on c97ef0a4.

**How it showed.** Seed 11508, the only failure of the 8,000 from 10,000 on: "1887436824095490519 is listed, though its primary's bucket was not
lost".

**Cause.** Not traced. It resembles [an earlier bug](recover-lists-sound-primary.md), and may be the product or the check.

**Fix.** None yet.

**Test.** None. `bin/simulate replay 11508` shows it on c97ef0a4.

**Cost.** None.
