# A queue that reached the timeout gave its turns to callers that had just left

**Group.** A deadline was missing or wrong.

A model tester of 0.7.0 saw a hot key fall from 37 commits a second to 19 once its waiters began to time out.

The oldest goes first, and the oldest is the one that is giving up. Its release was on its way while the leader granted it the turn, which cost a round trip each time.

A request for a turn now says how long its sender will wait, and the leader grants none after that. The client waits up to 200 ms beyond its deadline for a copy that is under way, and uses a turn that comes then.
In `WaitingTest.aQueueThatReachesTheTimeoutKeepsItsRate` the key kept 15.5 of 22.3 commits a second before, and keeps 22.0.

A transaction in a queue can so time out up to 200 ms late. It does if its leader is silent, or is of 0.7.0 and ignores the field.
