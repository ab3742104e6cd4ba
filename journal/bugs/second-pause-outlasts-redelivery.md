# A feed's reader that was paused twice left an older value

**Group.** Two cases were taken for one.

**Found by** a model tester, on real processes, with no fault of a node. A reader lost its rows, ran for 3 s, and was blocked again for under 20 s. It then wrote its older value and died.

**Cause.** A woken reader that fell silent for 10 s was taken for dead. Its batch came again then, and was forgotten.

**Fix.** Unless the batch is closed, it comes once more, 70 s after the last renewal.

**Test.** `FeedFaultsTest.andOnceMoreAMinuteLaterSinceItMayOnlyBePausedAgain`.

**Cost.** After a woken reader is killed, the changes since its snapshot come three times.
