# A held answer went by a later table

**Group.** Late, repeated or concurrent work.

**Found by** CI, twice. The bug was in no release.

**How it showed.** In seed 818, a definition was sent back for 70 s with no fault. And a hold that another client released at once was refused to its creator, as "ended already".

**Cause.** A try's version was forgotten when the nodes had it, but the leader still had to confirm that it leads. If the try's time ran out in between, the next one waited for a newer table, in the same rhythm each time.
And the answer's holds and jobs were read when it was sent, half a second after the order.

**Fix.** `OrderAnswers` keeps the first try's version and its answer until that is sent.

**Test.** Seed 818, and `RacingOrdersTest.aReleaseSaysWhetherItEndedAHold`.
