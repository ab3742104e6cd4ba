# On Java 17, asynchronous calls outlasted their timeout

**Group.** A deadline was missing or wrong.

**Found by** a model tester. In an outage, the last of 2,560 calls with a timeout of 2 s ended after 21 s.

**Cause.** Without virtual threads, calls queued for 256 threads, and their time began only once they had one. The manual also says that 4,096 run at once.

**Fix.** `PlatformThreads` runs up to 4,096, or as many as the system gives. A call that has no thread within its timeout fails as unavailable, and never runs. A pool with 4,096 core threads would not do: it starts one for each call even while others are idle.

**Test.** `PlatformThreadsTest`, which is as new as its class. The tester's program on Java 17 now ended after 5 s, on four busy cores.

**Cost.** Up to 4,096 threads before Java 21. A call beyond those can wait one timeout for a thread, and another for the cluster.

**Left as it is.** An executor of the user's own may queue calls for as long as it likes. Programs feed long jobs through a few threads that way, and a deadline there would break them.
