# A few wide transactions that waited shut out those for other keys

**Group.** Work starved, or waited in a circle.

A model tester found it in the new [design for waiting](../waiting.md), before any release. Nine Python tasks updated 1,000 keys each, and took turns.
Another program's counter, on a key of its own, then waited 26 s, where 0.7.0 took 130 ms at most. One of the wide transactions timed out.
Between sound nodes 160 ms apart, reads of 4,000 keys were also abandoned with their work, and one large commit made a coordinator refuse others for a sound bucket.

A request counted by its keys, up to half of its cause's part, and got in while any room was free. So one filled its line, and two filled the part. A step is charged before it asks for a turn, so then not even a free turn could be had.

The first in a line now counts as one request, and a large one behind it stays only if it leaves as much free as its line takes. For a bucket without a majority the first still counts in full. Three tests in `WaitingTest` show it. The counter's longest wait was then 158 ms, and 3.6 s beside a heavy load on the same cores.

It costs this: wide reads that each wait for another locked key are bounded only by their coordinator's whole room for reads, as in 0.7.0.
On a node of 512 MiB, those behind the first still wait outside the queue and lose turns to younger ones: the slowest took 11 and 18 s in two runs, against 7 s in 0.7.0.
