# Work that needs no permit starves its name's transactions

**Open.** Found by seed 20585 at 808a2573, and still there after the flood's fixes: the observers had work left after 240 calm seconds.

**What the trace shows.** One node kept reporting a long queue, and gave out a permit every few seconds. Observers' runs failed for want of one. Under the same name, an operator polled the backlog without a break, which needs no permit.
The seed has `least-share=1` and ticks of 50 ms. Why the node stayed late was not traced.

**Cause,** by reading. A ration shrinks while its name does more than its share, down to a permit in a hundred ticks. Work that takes no permit counts towards that, and fewer permits don't lessen it.

**A likely fix** is to let a name always start the transactions that its least share would pay for, whatever else it does.
