# Founding a cluster at full size

## The problem

`init` of 627 real nodes with 81,920 buckets killed a control node of 4 GiB with `OutOfMemoryError`, before the control group had a leader.
With 24 GiB it came up, and so did 159 nodes with 20,480 buckets. There was no heap dump: the cause below comes from the code and the simulator.

The first guess, that the table went unpaged, was wrong: a page holds 131,072 placements, so this table is one page of about 1 MB. But a node made
that page afresh for every request. A node without a table asks one of its `--join` addresses five times a second, so each of three control nodes
was asked for about 1 GB a second, with a heap of under 2 GB. A node that falls behind reads many requests in one turn, repeats included, and holds every
answer until the flush. The network's limits come after that, and an empty queue or a connection being dialled takes a frame of any size. The founder also sent
the page unasked to every silent member at once. The same holds for nodes that come back empty, and for large deltas in answer to reports.

## Options

| option | why not |
|---|---|
| Make the page once, and share it | Every socket still encodes its own copy, and askers at different versions share nothing. |
| Smaller pages | Memory still grows with the askers, and a node gets one page in 200 ms. |
| Hold the requests, as `AnswerFlow` does | A node asks again anyway, so a queue adds only state. |
| **Answer only while there is room** | Built. |

`PagesInFlight` counts each page of 16 KiB or more until the network has let go of it: one for an address, and 8 MiB in all, plus the page that crosses
the line. Without room, a page is not even made. Recent deltas are made once for all, and small ones always pass, so a crowd of joiners does not keep the table from
the members that follow it closely. The founder invites those that it has no room for, or the first few addresses would get the page every time. A page stops counting after 2 s, so that
a few nodes that have stopped reading can't shut out the rest; from then on, the network's own limits hold it.

## Measured

`TableCrowdTest`, with 200 buckets and the limit scaled down to 16 KiB. The figure is the most bytes of pages that one node sent in one turn.

| case | before | after |
|---|---|---|
| `init` of 40 nodes | 144,339 | 18,505 |
| 40 of 80 nodes come back empty, and the others read 2 s of their requests at once | 274,150 | 16,449 |

The simulator's network has no queue, so the wait for a slow socket is not tested there.
