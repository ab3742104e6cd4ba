# The overload of a large cluster fed itself

**Group.** Retries added to the load.

**Found by** a model, which [offered a million a second](../where-the-time-goes.md#a-million-on-070) to 384 loops whose peak was 857,000.

**How it showed.** The rate fell to about 300,000 within 25 s, and stayed there. Transactions timed out with "node 19 is overloaded". No answer was wrong. Once the load had stopped and drained, a second of it was committed with no failure.

**Cause.** Only partly traced.

- Of the 125 machines that answered, 54 had reached `request-limit` after two minutes. Ten of them had made over half of all refusals, and there were a billion by the end. Most of the ten lost little to their hosts.
- A refused call is sent again within 256 ms, until its timeout. Its transaction keeps its other locks meanwhile: we saw some of 28 s, and reads waited for them.
- The worst had queues of 0.1 to 0.3 s, and over 200 MB waiting to be sent. All but a few were set aside, and still led buckets.
- A refusal names its node, and finding a loop's node searched the members. In a profile of the worst machine, **that was 40% of the loops' samples.** Small clusters have nothing to search.

We did not find what first filled those nodes, or why the permits did not empty them.

**Fix.** Only of the last: the table remembers each loop's node. It was not run at that size.

**Test.** `LoopsTest`, for the search. None shows the collapse, so the README lists it as seen.
