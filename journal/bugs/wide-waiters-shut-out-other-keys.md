# A few wide transactions that waited shut out those for other keys

**Group.** Work starved, or waited in a circle.

A model tester found it in the new [design for waiting](../waiting.md), before any release. Nine Python tasks updated 1,000 keys each, and took turns.
Another program's counter, on a key of its own, then waited 26 s, where 0.7.0 took 130 ms at most. One of the wide transactions timed out.
Between sound nodes 160 ms apart, reads of 4,000 keys were also abandoned with their work, and one large commit made a coordinator refuse others for a sound bucket.

A request counted by its keys, up to half of its cause's part, and got in while any room was free. So one filled its line, and two filled the part. A step is charged before it asks for a turn, so then not even a free turn could be had.

The first in a line now counts as one request, and a large one behind it stays only if it leaves as much free as its line takes. For a bucket without a majority the first still counts in full. Three cases of `WaitingTest` show it.

It costs this: wide reads that each wait for another locked key are bounded only by their coordinator's whole room for reads, as in 0.7.0.
