# With one node of three down, a fast clock shortened the retention time

**Group.** A clock was trusted.

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** The clock of the oracle's leader ran twice as fast. A read was too old after 50 s of a retention time of 60 s.

**Cause.** The oracle measures time by the middle one of the clocks that it hears. Of two it took the later, which was its own.

**Fix.** It takes the earlier. Its timestamps still follow the later, so that a slow clock does not hold them back.

**Test.** `NumbersAndClocksTest.norDoesItWhileOnlyOneOtherNodeIsUp`, which fails without the fix.

**Cost.** Of two clocks, a slow one now keeps old versions for longer.
