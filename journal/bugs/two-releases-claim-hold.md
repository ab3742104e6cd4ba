# Two releases of one hold both said that they ended it

**Group.** Late, repeated or concurrent work.

**Found by** a model, by reading. It was a known issue.

**Cause.** A sender goes by the table that it saw before its order. That holds only if no other order came between, but [equal orders share an answer](same-order-times-out.md).

**Fix.** A release shares an answer only if the last order before its table was a release too. Otherwise it looks again, and finds no hold. Nothing new is sent or logged, so it mends clients of 0.4.0 too.
A flag in the receipt and the answer lost, since it would not. To share no answer at all lost too: a crowd would go one at a time.

**Siblings.** `expire drop` and `restore --abandon` also succeed twice. Each waits for an end that takes seconds, and the thing is listed until then, so both callers did find it. That lets a killed command be run again, and stays.
`node remove` says only whether the node is gone.

**Test.** `OrderFaultsTest.ofTwoReleasesAtOnceOnlyOneEndsTheHold`, and a crowd of 1,000 within 3 simulated seconds. Both fail without the fix.

**Cost.** One more round for each release that loses.
