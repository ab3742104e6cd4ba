# Lock memory

A committed entry can't be refused, so a node has to know beforehand what a lock will take, on every replica.

## The rule

`LockMemory` adds up locks, unapplied entries, the locks of snapshots on their way, and the commits that the node coordinates. Each frame tells the leaders the result.

| memory | who may lock more |
|---|---|
| Up to half of `lock-bytes`, or little beside one large transaction | All |
| Up to `lock-bytes` | The oldest, as many as could double their locks. All, if the oldest has stood still for half a second. |
| Up to the largest transaction and a little more | The oldest. If it stands still, the others get a conflict. |
| Beyond | Nobody, and the same conflicts |

The exception in the second row came from a test that hung: two stalled transactions kept all others out of memory that was free.

In the second and third rows, a transaction that would wait may still lock 16 KiB through each node's leaders, which give out a 32nd of `lock-bytes` that way (`SmallLocks`).
Without it, [large transactions starved small ones](bugs/bulk-writers-starve-small-ones.md).

## What lost

- **Adding the overhead alone.** By reasoning: with a sixth of the locks, every overload would reach the limit with no transaction complete, and throw away all but one.
- **Holding a long commit in the socket until there is room.** That would also hold up the connection's other requests.
- **Logging a snapshot's state in pieces.** It needs a new record and a partial state in checkpoints, and the largest bucket fits without.

## Still open

- A waiting client sends its refused prewrites again every 128 ms or so, which takes time from the transactions that may go on.
  One store's large commits [wait in the store](bugs/many-large-commits-time-out.md), and those of many [at a node](bugs/large-commits-collapse.md), unless they only delete.
- A node [closes a connection](bugs/large-frames-get-resets.md) whose unfinished frame has no room, where it should give it a turn.
  Leaving it unread would not do, since the sender's kernel ends a connection that takes nothing for 4 s.

## The rules in detail, at 0.5.0

A lock counts with 320 bytes for its objects. From half of `lock-bytes` on, younger transactions wait for older ones. Beyond it only the oldest goes on, and a node that is behind catches up one bucket at a time.
If the oldest stands still for half a second, the others get a conflict. Transactions with up to 16 KiB of locks go out of turn, within a 32nd of the limit for each node's leaders. One transaction may always take 103 MiB, which is room for the largest.

A coordinator takes no work beyond `request-limit` keys or `backlog-bytes`, and no reads beyond half of that. Its commits share the memory for locks, and a
long one that does not fit is refused before it is parsed.

On a full disk, and for keys of over 1 KiB, a rollback leaves no marker unless it ends a lock or decides a transaction. Nodes have room for such keys only once, so the log names just their lock,
and their secondary commits and rollbacks are answered before they are applied.
