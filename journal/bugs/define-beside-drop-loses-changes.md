# Changes after `define` got no run, if a `drop` came just before

**Group.** Late, repeated or concurrent work.

**Found by** a model tester, on 90e707d2.

**How it showed.** One store dropped an observer, and another defined it 10 to 120 ms later and wrote keys. The observer was defined and idle, and
some keys never had a run.

**Cause.** `define` returned when every bucket had an equal definition. A bucket that had yet to apply the drop passed with the old one, and then
cleared the new notifications.

**Fix.** A bucket's answer has the version of its definitions. `define` and `drop` wait until all have the version that the control group had after
the order.

**Test.** `RacingOrdersTest.aDefinitionThatFollowsADropReturnsOnlyOnceEveryBucketHasIt` failed without the fix. A first test that looked for the loss
itself passed without it, since slow reports merged the two orders. The script lost nothing in 55 tries.

**Cost.** One more read of the control group for each call, and a field in `BucketBacklog`.
