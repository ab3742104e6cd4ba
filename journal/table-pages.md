# Beyond a million buckets

## The problem

The whole table had to fit in one frame of 32 MiB, at about 20 bytes a bucket, so a file stopped splitting at 1,000,000. At
40 TB and 3% a week that is 57 weeks away. Every checkpoint also built a message for each bucket, on the node's thread.

## Options

| option | cap | why not |
|---|---|---|
| Larger buckets, by `configure` | The same count | Built too, but moves and repairs get slower, and it is an option where a default should be right. |
| A packed encoding in one frame | About 2.7 million | At 3% a week it buys 34 weeks. An entry's version and configuration index can't be dropped: `Mover` needs both. |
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

The limit now is that every client holds the table, at 29 bytes a bucket. A thin client with only the entries that it uses would
lift that, at the price of a forward for each first use.
