# With eager tasks, a Python call hung if its connection failed at once

**Group.** A library or the system did something unexpected.

**Found by** a model tester. Under `asyncio.eager_task_factory`, a call made while there was no route to the node never ended. Such a program also never used its link agent.

**Cause.** `Connection` made its opening task in its constructor, and took for granted that nothing of it runs yet. An eager task closed the connection before the request was added, and closed connections check no deadlines.

**Fix.** The client makes its own tasks with `asyncio.Task`, past the loop's factory. That also covers `Cluster.spawn`, whose callers add callbacks and timers after it returns.

**Test.** `test_with_eager_tasks_a_call_ends_whose_connection_fails_at_once` in `test_hangs.py`. It timed out without the fix.

**Cost.** A factory that instruments tasks does not see the client's background tasks or observers' runs.
