# A cancelled `close` did not have a feed go back

**Group.** Late, repeated or concurrent work.

**Found by** a model tester, before release. A Python reader that has lost its part says so when it closes its batch. A cancellation during that call dropped the message, and a second `close` did nothing, so older values could stay in the copy. A long pause makes both likely: it ends the lease, and runs out `asyncio.timeout`.

**Fix.** The call is shielded, and goes on while the store is open.

**Test.** `test_a_close_that_is_cancelled_still_has_the_feed_go_back`.
