# No queue was shown as longer than 45 ms

**Group.** A report or advice was wrong.

`queue_seconds` came from the mean that starts a ration, in which no sample counts for more than three long queues. So `HoldingBackTest`'s limit of 100 ms could not fail. That was found by reading.

With a true figure, the test's slow node had a queue of 110 ms. The least share is 128 requests in a tick, and a node ticks only once in a turn, however long that takes. The least share now shrinks once work waits over 60 ms.
