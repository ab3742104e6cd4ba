# One hung listener stopped all of a combiner's queues

**Group.** Work starved, or waited in a circle.

**Found by** a model tester, on 0.3.0.

**How it showed.** A listener's call that ignored the interrupt kept its queue's lock. Later folds waited for it, and took all the worker's places.

**Cause.** The lock was held across the listener.

**Fix.** A queue's folds still take turns, but a turn passes on after 5 s. Removing the turns lost, by reasoning: in a backlog all but one fold of a
queue would be wasted.

**Test.** `StuckRunsTest.aListenerThatHangsHoldsUpNoLaterFoldOfItsQueue` failed without the fix. The script counts all additions once the hung run has
passed its deadline.

**Cost.** Folds that take over 5 s may conflict with the next.
