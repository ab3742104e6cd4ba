# Who may use the reserve

A full node needs room to free space. `Reserve` limits the two kinds of work that go on within it: deletions, and replicas that catch up.

| option | verdict |
|---|---|
| A fixed floor, below which both stop | Not built. Once another program had taken the room, no deletion could ever free any. |
| **Limit each by the bytes that it has logged** | Kept. Deletions may log a quarter of what is free, and start afresh when the rows have nothing left to free. Catching up may go down to half of the reserve, or take a quarter of what is free. |
| The receiver drops entries at its floor | Not built. Leaders would send them again at every heartbeat, for hours. A flag in each frame stops them instead. Snapshots are refused by the receiver. |
| Snapshots begin while the disk is not full, and are refused at the floor | Dropped. [Eight were cut short together](bugs/refill-fills-the-disk.md). Now only as many begin as can end, and at the floor they first wait. |
| Send deletions to a replica that is left behind | Impossible: its log has a gap before them. It gives up its rows instead. |
| Refuse puts as soon as one replica is full | Not built. It would keep a bucket alive through one more failure, but a full disk would cost more than a dead node. |
| Let a full replica acknowledge entries without the earlier ones | Not built. It changes what a majority proves, and a mistake there loses commits. |

## Not bounded yet

- A restart gives catching up, and the pass that marks commits, a new quarter of what is free. A new leader has a new share for rollback markers.

## The rules in detail, at 0.5.0

- Locks will take room again for their commits and for a checkpoint. That counts as taken once it is over half of the reserve.
- Deletions and rollbacks each have a share. Once it is taken, further ones wait until it is won back.
- Deletions free space by rewriting tables, for which `spare` holds the room. Beyond that, the node needs room for one flush and a table of 4 MiB.
- A full node catches up only until half of its reserve is left. If it has missed more, its buckets need their other nodes, or the room that clean-up frees meanwhile.
- It deletes each replica whose bucket has shrunk by a third meanwhile, if a majority is current without it and no hold keeps old versions, and takes a new copy later.
- A node takes several copies at once only while twice their size is free beyond the reserve.
