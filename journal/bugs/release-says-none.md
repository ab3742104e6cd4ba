# `hold release` said that there was no hold, and ended one

**Group.** Late, repeated or concurrent work.

**Found by** a model tester, on 90e707d2.

**How it showed.** With a creation under way, the release returned false and the hold was gone, in 58 of 60 tries. `expire drop` did the same.

**Cause.** Both took their answer from a listing, and then sent the order whatever it had shown. That came with the fix for late orders.

**Fix.** The answer comes from the table that the order is stamped with. An order is refused and stamped anew if another about that thing came in
between. Two releases at once may still both say that they ended it, since equal orders share one effect. `OrderFaultsTest` has that as expected to fail.

**Test.** `RacingOrdersTest.aReleaseSaysWhetherItEndedAHold` failed without the fix. Its twin for rules is a race that passed in its one run without.
The script now exits 0.

**Cost.** None.
