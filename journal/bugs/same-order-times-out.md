# A crowd that gives the same order times out

**Group.** Work starved, or waited in a circle.

**Found by** a model tester, on the fix, before any release had it.

**How it showed.** 1,000 workers renewed one hold at once, or set one expiry rule, and about 450 failed after 30 s. 0.3.0 took under a second.

**Cause.** The fix for late orders sends an order round again if another about the same thing was recorded since it began. So only one passed in each
change of the table.

**Fix.** A receipt has a hash of what its order asked for. If all the newer ones asked for the same, the order gets their answer and is not carried
out again. A crowd of orders that differ still goes one at a time.

**Test.** `OrderFaultsTest.aCrowdThatGivesTheSameOrderIsServedAtOnce`. Without the fix it timed out.

**Cost.** Nine more bytes in a receipt.
