# A bucket that had just split off was taken for lost

**Group.** Two cases were taken for one.

**Found by** `bin/lab full-load`. On ten machines p99 rose from about 150 ms to over a second for 9 s in every 30. On forty, 150,000 commits a second fell to 20,000, with no fault given, and transactions ran out of their 30 s.

**Cause.** Every 30 s the control group [excuses](../clean-up-beside-a-lost-bucket.md) the buckets that hold up clean-up and that it has not heard of in that time. A bucket that was a few milliseconds old was one of those.
So was one that had been clean through a long round, and any that a new leader of the control group had yet to hear of. Each excusal has every loop of the cluster read all its keys, which took three of each machine's eight cores.
0.4.0 has the same rule. It takes a file that splits several times a second to meet it often.

**Wrong guesses.** We suspected the hosts, compactions, moving leaders and the start delay. Threads' times then pointed at the bulk workers. By reading we blamed the cleaning of value files, and had a process's loops take turns at it.
That changed nothing, and was taken out again. The first profile of a spell named the cause, and so did a line that had been in the control group's log all along.

**Fix.** A bucket is excused only if it held the round up at the start of the 30 s too. In a pass that is really needed, a loop rests after each batch, so that a process's loops share about one core.

**Test.** `ExcusesTest`. The rests have none, and were not timed.
