# Announcing the last forward

The [fence](two-forward-fence.md) keeps the table at most one change ahead of any node. But a hand-back, an election and a way round a quiet leader each use a forward too, and none is in the table.
Each rule against one of those left [another case](bugs/last-forward-misses-leader.md).

## The design

A node that is about to use a request's last forward keeps the request, and sends only its key. The receiver passes that on to nobody. It names a better node, or, if it leads the key's bucket, agrees.
From then until the request is answered, that bucket neither splits nor is handed over. While such a change waits, new announcements wait for it, so it can't starve.

The last forward therefore ends at the leader, whatever the first one did and however old any table is. What can still end it elsewhere is an election, a leader that stops or has a full or stuck disk,
or a request that takes longer than its sender waits. An asker also gives up at a node that it can't reach, or after six answers. The fence keeps the answers that few.

| option | why it lost |
|---|---|
| A leader warns its followers before a hand-over | A node with no replica also makes last forwards, and the leader can't know of it. |
| Never go round a quiet leader | One cut link would stop a node's requests. And a hand-back needs no way round to cost a third. |
| The leader sends the request back | A third forward under another name. |
| Put every change of leader behind the fence | An election can't wait for the control group, and the table is wrong from then on. |

## What it costs

- A second forward takes one more round trip, and one for each wrong guess. With `paper-forwarding` second forwards are common. Speed was not measured.
- A split or a planned hand-over waits for the last forwards that it has agreed to: up to 1.35 s by default, if one is lost or waits for a lock. Other last forwards to that bucket wait with it.
- It begins at feature level 6.
