# Work that needs no permit starved its name's transactions

**Group.** Work starved, or waited in a circle.

**Found by** seeds 20585, 30389 and 41390 at 30fd3a53: the observers had work left after 240 calm seconds.

**How it showed.** Nodes gave out a permit every few seconds, and observers' runs failed for want of one. Under the same name, an operator polled the backlog without a break.
Half of all seeds end with every node reporting a long queue, on purpose. All have `least-share=1`, so that was no clue, as we had thought.

**Cause.** A ration shrinks while its name does more than its share, down to a permit in a hundred ticks. Polls count towards that, and fewer permits don't lessen them.

**Fix.** A ration grows while the name's other work is below the least share. A floor of so many permits was not built: one permit may be a thousand keys.
Leaving polls out of the count would have hidden a name that floods a node with them.

**Test.** `SharesTest.workThatNeedsNoPermitLeavesItsNameTheLeastShare`.
