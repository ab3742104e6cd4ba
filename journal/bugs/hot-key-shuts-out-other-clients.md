# Waiters for one key shut out all other clients

**Group.** Work starved, or waited in a circle.

A model tester of 0.7.0 queued 32,000 Java transactions for one key. Its leader refused everybody's reads, another program's cold updates took 2.5 to 5.5 s at p99, and the key itself committed nothing.
With 4,000 Python transactions of 30 keys each, every node refused every Python client's reads. The tester's leads were right too: readers of a stuck lock did the same, and so did calls for a bucket without a majority.

A request that waited counted against `request-limit` like one at work, and nothing bounded the waiters' share. The turn's holder was refused its read like the rest. A coordinator counted all keys of a waiting step, and a refused Python client moved on and filled the next node.

Each waiting request is now [charged to its key or bucket](../waiting.md), which gets a bounded part of the room. `WaitingTest` has each of these cases, and each failed before.

It costs a request that waits one small object, and a place in a map and a tree. Those beyond a key's part get the reason `waiting`, and wait in their clients, so the order among thousands of waiters is only roughly by age.
