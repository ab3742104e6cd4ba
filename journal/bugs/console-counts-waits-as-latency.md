# The console counted idle workers' waits as latency

**Group.** A report or advice was wrong.

**Found by** a model that used 0.6.0 as a demanding user would.

**How it showed.** A healthy, nearly idle cluster with an observer showed a p99 of 2,255 ms.

**Cause.** `RequestTimer` sampled every kind of request, and a worker's request for work is answered only when there is some, or after a wait. While it timed one, it also timed nothing else on that connection.

**Fix.** It leaves those out, and admin requests too, since commands follow their jobs in the same way. Waits for a lock, a turn or a permit still count, because a transaction feels them.

**Test.** `RequestTimerTest`.
