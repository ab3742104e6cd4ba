# Beyond a million buckets

## The problem

The whole table had to fit in one frame of 32 MiB, at about 25 bytes a bucket, so a file stopped splitting at 1,000,000. At
40 TB and 3% a week that is 57 weeks away. Every checkpoint also built a message for each bucket, on the node's thread.

## Options

| option | cap | why not |
|---|---|---|
| Larger buckets, by `configure` | The same count | Built too, but moves and repairs get slower, and it is an option where a default should be right. |
| A packed encoding in one frame | About 2.1 million | At 3% a week it buys 25 weeks. An entry's version and configuration index can't be dropped: `Mover` needs both. |
| Larger frames | Any | Every connection's memory limit follows the frame's. |
| A sender that keeps one encoded table and serves slices | Any | State on the sender, and the reader must stay with it. |
| **Packed pages, each made afresh by any node** | 16.8 million, by memory | The pages are of different versions. |

Only the last was built; the caps are arithmetic.

## Pages of different versions

The result takes the first page's version, and a later page must not be older. So it has every change up to that version, and
some later ones. Those are true, committed entries, and a group's leader acts on its own entry alone. The reported view is the
older one, so the two-forward fence errs on the safe side. The next delta might carry an older state of such an entry, so an
entry never goes back. `TablePagesTest` changes the table between pages that are lost and repeated.

Deltas of up to 1,024 entries are sent as before. A 0.1.0 client gets the first million placements, and reaches the other
buckets through their ancestors' nodes.

## The control group's cost

Two things grew with the file. Every fact was repeated once in 5 s, and every bucket reports in each round of the safe point,
which is 7.5 s at the default retention time. A report now repeats at most 12 facts, and a round lasts at least 1 s for every
25,000 buckets. The price is later clean-up in a huge file: 160 s at 4 million buckets.

Measured with the real table and controller and made-up reports from 3,000 nodes, on a busy AMD EPYC, once each:

| buckets | whole table | to encode it | one page | controller, with rounds at 60 s of retention | facts a second | longest tick |
|---|---|---|---|---|---|---|
| 1 million, unpacked | 24.6 MiB | 93 ms | | | | |
| 1 million | 15.1 MiB | 43 ms | 2.0 MiB, 6 ms | 10% of a core | 219,000 | 63 ms |
| 4 million | 60.1 MiB | 229 ms | 2.0 MiB, 6 ms | 16% | 220,000 | 292 ms |

No real cluster had that many. `bin/simulate control` with 2 million had not got through its start after 28 minutes, nearly all
of it in the model's own loop over every group. A checkpoint still encodes the whole table on the node's thread, so beyond about
4 million it stalls for over a quarter of a second; keeping each page's encoding would end that.

The other limit is that every client holds the table, at 29 bytes a bucket. A thin client with only the entries that it uses would
lift that, at the price of a forward for each first use.
