# A sweep left the keys that were written into a lost stretch

**Group.** Damage cost more than it had to.

**Found by** a model tester of [the change that lets sweeps pass lost keys](sweep-waits-at-lost-keys.md). A table was lost with its only replica, and 200 keys were written afterwards. A deletion took none, failed, and named the positions of only one.

**Causes.** A stretch that is lost can't be listed, so the sweep skips all of it. And each report overwrote the last.

**Fix.** Within a lost stretch, the page has the changes since the damage, which are whole. The message gives its positions as an example.

**Test.** `LostRowsTest.aSweepTakesWhatWasWrittenIntoALostStretch`. Only its rewind and the tester's script were seen to fail.

**Cost.** None. A key whose version is from before the damage is passed over even if it has survived, since no read trusts it either.
