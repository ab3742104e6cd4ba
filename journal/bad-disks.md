# Full and stuck disks

## The problem

With one node of six below its reserve, every bucket that it held refused prewrites, deletions included. Of 12 three-row
transactions 10 failed, and `status --check` passed. With the same node dead, none fail. A node whose rows hung was worse
still: only a hung *log* made it stop leading, so it led on and served nothing. Neither was ever repaired, because both kept
reporting. (Six local nodes; one was restarted with a reserve larger than the disk. Afterwards: 0 of 12 failed, the check
exited 1, and the node held no replica 15 s later.)

## What a full follower is sent

| option | for | against |
|---|---|---|
| Everything, while its replicas move away | No change to Raft | 1 GiB of reserve lasts minutes, and 200 GB take an hour to move. Then the log hangs, and the node can't even write the records that drop its replicas. |
| The follower drops what it is sent | No change to the leader | It can't know whether its group needs it. The leader would send a window again at every heartbeat. |
| **The leader leaves it behind while a healthy majority has room** | The leader knows both facts. It is exactly a dead node, with nothing new on the wire. | If another replica then dies, the full one has to catch up first. |

The first two were reasoned about, not built. When the full replica is needed, it is sent everything, and may take a snapshot
of a bucket that it already holds. Puts are then refused and deletions are not, since they are the way out.

## Stuck

The node's own calls to the disk pass through `DiskWatch`: a lane with work outstanding and no completion for 2 s is stuck.
That needs nothing from RocksDB and runs in the simulator. `Rows.holdup` adds what no blocked call shows.

A node with stuck rows *hands over* rather than steps down. Stepping down would leave nobody leading when all nodes stall at
once under overload, though reads from memory would still work.

## Not going back and forth

A node that is emptied because it is full soon has room, and the balancer would fill it again. So there are three levels:
full below the reserve, full no longer at an eighth more, and given replicas only at twice the reserve. Repair stops as soon as
the node is not full, so a node that was full of its own data sheds only what it must.

## Work that stands still

The controller could tag every decision that it declines. `Holdups` instead watches one number for each kind of work, and looks
for the cause only when that number has not moved for 10 s. It costs nothing in the passes, and it also catches causes that
nobody thought of, if with vaguer words. A holdup does not fail the health check, because a backup holds up clean-up on
purpose.

## Wrong guesses

- A scripted test parked a read on a hung disk, to let the safe point overtake it. It failed because the read now got its right
  answer from another leader. It sets a long stall limit.
- Nodes in their first 2 s say that they are strained, and take nothing over. A test that filled a disk at once saw no hand-over.
