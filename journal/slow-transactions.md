# Why a transaction was slow

**Problem.** A model tester's `onSlow` showed 393 ms in a turn, but not the key or its holder. Python had no such hook, and operators nothing.

Only a key's leader knows who is in the way, and only while the request waits. Only the client knows the whole transaction.

| way | against |
|---|---|
| Clients time every transaction, and report slow ones | Work on each quick transaction, and none of the older clients would show. |
| Nodes keep slow requests, and `onSlow` asks them all | In an incident, every client asks every node. |
| **Nodes keep slow requests, and say so in those answers** | A transaction with many quick steps shows only in its own `onSlow`. |

The router's review of waiting requests copies the text that a timeout would give, once a request has waited 50 ms. At its answer, one comparison finds whether it took 100 ms.
A leader tells the cause to the node that passed the request on, so each is kept once, where its client is. A coordinator adds its requests' records to its own answer.

On an overloaded node every request is slow, so a loop keeps at most 200 a second, and 256 in all. The counter has them all.

A quick request allocates nothing more, and a coordinated one captures two more numbers. That was not timed. Waits for a timestamp or a permit have no key, and are not listed.
