# Feeds: a position that the cluster keeps

## The problem

A reader of [changes](changes.md) that might be away for over a minute had to save its cursor, take a hold of deletions, and move that forward by creating one hold and releasing another.
That took the admin certificate, two of the cluster's 100 holds for each reader, and a renewal. Nothing showed its lag, and its hold ended without a warning.

## Where the position lives

None of the other options was built.

| option | verdict |
|---|---|
| A key in a reserved row | A client could acknowledge by an ordinary commit. But clean-up goes by the table, so the control group would have to read keys, and a full disk would refuse the acknowledgement that frees it. |
| A hold that a client may move | No new record. But each part needs its own, and a hold that ends is gone, so its reader can't be told why. |
| A record in the control group's table | Chosen. `Layout.deletionsFrom` takes one more minimum, and no node or bucket changed. |

Each change of the table goes to every node. So the parts stay in the control group, and acknowledgements are gathered for 2 ms for each node, which is 1.2 s with 600.
They need no receipt: a position only moves forward, so a late copy does nothing. Receipts are a bounded list that busy readers would have flushed.

## Parts

A feed has no fixed number of parts. It maps ranges of positions to timestamps, and an acknowledgement raises a range. So 3 readers can take over from 8 with no step in between.

My first plan was to read a range from the lowest timestamp in it, since a change may come twice. That is wrong beside a part that is still at 0: changes from 0 have no deletions,
so the rows that had been acknowledged would have missed theirs. Each stretch is read from its own timestamp.

The same gap was in a single part. A reader that takes some of the first copy and dies is given the keys again, but not those that were deleted meanwhile, and its copy would keep
them for good. I saw that when I wrote down what the simulator's reader should check. A part at 0 now also gets the deletions since the feed was created.

An acknowledgement says where its batch began. One that comes late, after the feed was dropped and created again from 0, would otherwise skip the first copy.

## The limit

The limit is on the lag, not on the time since the last acknowledgement: a reader that is alive but loses ground costs as much as a dead one. It is measured by the clock that expiry uses,
so one wrong machine ends no feed, and an idle feed changes no table. Holds count down instead, which costs a change every 5 s.

A time does not bound bytes. Nodes don't know how many of their bytes are records of deletions, but those are spread evenly by hash. So a feed that is an hour behind also gives way when
over a third of the disks are nearly full. One full disk is more likely that machine's own trouble, and ending a feed costs its reader a whole new copy.

## `changes --feed` acknowledges only when asked

At first it always did, so that the command alone would move a feed. That [lost lines in pipes](bugs/feed-acknowledges-piped-lines.md).

## Checks

In the seeds, a reader takes random parts in changing counts, dies before some acknowledgements, and compares its copy of each part with a scan. It also checks that no position is below one that was
acknowledged, or above what it has read. As with holds, the safe point seldom passes a position in a short run, so `FeedFaultsTest` has scripts for that and for the limits.
