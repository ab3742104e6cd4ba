# A rewind that was run again undid itself

**Group.** Late, repeated or concurrent work.

**Found by** a tester, which is a model, on real processes.

**How it showed.** `rewind --to 60s` was interrupted, and run again to wait for it. 684 of 1,000 keys ended with their bad values, and the command exited with 0.

**Cause.** An age names another snapshot at each run, so the second command began a second rewind, to a time among the bad writes.

**Fix.** The control group refuses a rewind while another has some of its keys, and names the timestamp that joins it. The same can happen after the first has ended. So the command also refuses a later age or time while nobody has awaited the last rewind of those prefixes.

**Test.** `RerunFaultsTest.aRewindIsRefusedWhileAnotherHasSomeOfItsKeys` and `RepeatedCommandTest.aRewindByAgeIsRefusedUntilSomebodyHasHeardOfTheLastOnesEnd`.

**Cost.** Rewinds whose prefixes overlap run one after another.

**Option that lost.** To make such rewinds rivals: `Sweeps.start` stops a rival that it can't join, so the second would have ended the first.
