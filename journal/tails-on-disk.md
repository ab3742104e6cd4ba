# Tails on disk: temporary files, and not the shared log

## The problem

A *tail* is the applied entries that a replica keeps for another that lags. They were only in the heap, up to `tail-bytes`.
Beyond that the lagging replica needed a snapshot, and during a snapshot the limit was waived up to the bucket's size,
because a snapshot without its tail is out of date on arrival. One row is one bucket however large it grows, so a row larger
than the heap ended the leader. `LargeRowTest` shows that on 0.1.0 with 512 MiB nodes and 440 MiB of columns.

The heap was also the wrong place at the best of times. The limit had been raised to 1 GiB so that a restart under load
needed no snapshot, and the collector had been tuned around entries that outlive it.

## Options

| option | for | against |
|---|---|---|
| Read the shared log, with an index | Nothing is written twice, and the tail outlives the leader's restart. | The log holds all groups, mixed. One absent peer of 28 needs about a fourteenth of it, yet all of it must stay. A group has one or two entries in a batch, so catching up is a random 4 KiB direct read for each entry, and the index has an item for each. Segments can no longer be recycled at a checkpoint, and appends to growing files cost twice as much. Every node pays for the index all the time. |
| Keep the entries in RocksDB | It has an index. | They would pass through memtables and compactions, beside the rows, to be deleted minutes later. |
| Spill the tail to temporary files when memory is short | Costs nothing while nobody lags. A file is one group's consecutive entries, so it is read in order, and the index has one item for up to 1 MiB. No stored format changes. | Entries that a lagging replica needs are written twice. They are gone after a restart. |

The first two were weighed by arithmetic and not built. The third won. Losing the files at a restart matters little: both
live replicas keep the tail, and with one replica down, a second one's restart stops the bucket anyway.

Nothing is synced, and each entry has a checksum. Whatever goes wrong with a file, the outcome is a snapshot, so no call
can fail and there is no recovery. The files are written in the rows' lane. A disk that can't take them then holds up the
rows too, whose backlog already refuses prewrites, so the entries that wait to be written need no limit of their own.

## What we found on the way

- **A refused offer threw the tail away.** A node that was away during a split has no state for the child, so the child's
  leader offers a snapshot. The node refuses, since its parent will split by itself. But the offer had already told the
  leader to keep only what follows the snapshot, so the child needed one after all. Now only an accepted offer does that.
- **A replay dropped whole tails, longest first.** After a power loss on all nodes, a follower that is one entry behind
  could then need a snapshot. A replay now drops the older half of every tail.
- **Limits of a few bytes left a snapshot no tail at all,** and a seed then sent snapshots for ever. A transfer keeps 64 KiB
  whatever the limits, which is bounded since a node sends only a few at once.
- **The log is not always the cheaper way.** A small cluster at full speed writes more log in a minute than it holds data.
  So once the files pass a sixteenth of their allowance, a leader stops keeping more than its bucket's size for a node that
  is silent. It never does that to one that answers, or a snapshot's own tail could be dropped again and again.

## A replica that never catches up

With the tail on disk, a follower that is slower than its group's writers no longer needs snapshots, but it stays behind for
as long as the load lasts. In the simulator, one whose log was stalled most of the time was 12,000 entries behind after two
minutes, and losing ground. Waiting for it at every commit would let one slow disk set the pace, and a node that has just
started is always slow for a while. So `Backlog` waits 20 s, spares nodes that are set aside as slow, and then admits writers
at three quarters of what the follower takes. The same run then catches up under load (`CatchUpFaultsTest`).

The first version never fired. It counted a follower as behind only while the leader was not probing it, and each reordered
frame began a probe, and the 20 s, anew. It has not been measured on real processes.

## The rules in detail, at 0.5.0

A replica that was away is sent the entries that it missed at twice the rate of its bucket's writes, or at 16 MiB/s from each
leader if that is more. So under load it takes about as long to catch up as it was away. If commits are waiting for it, there
is no limit. The entries wait in memory, and then in temporary files. One that has missed more than the others
keep gets a snapshot.

On disk, the entries take at most half of the free space. Beyond `tail-disk-bytes`, those replicas need snapshots. Beyond a sixteenth of it, a node that is down is owed no more of a bucket's log than the bucket's size. The rows of a slow snapshot wait on the disk only while they leave three times this much free.
