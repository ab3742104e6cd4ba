# A node that was behind spent its time looking at what waited

**Group.** Work starved, or waited in a circle.

**Found by** a profile of two of forty machines, while [another bug](new-bucket-is-excused.md) overloaded them. The cluster stayed at a fifth of its rate for half a minute after the cause had passed.

**Cause.** At every tick, a hundred times a second, the router looked at each waiting call to see if it was overdue. With a million locks held, most of those were the nodes' own questions about locks.
That took 42% of the loops' time. Of it, 3 points went on looking through 30 s of unanswered pings.

**Fix.** The router looks at 25 calls a millisecond, or at all in half an election time if that is more. Old pings are dropped from the front.

**Test.** None: it is a matter of speed alone.
