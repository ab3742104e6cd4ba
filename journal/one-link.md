# One link that fails

While a key's bucket and the oracle each have a quorum that the client reaches, the key's transactions must commit and its dead locks must go, whichever one link is cut.
Raft keeps a leader that a majority hears, so a cut link can stay between a leader and a sound node for good. Each kind of message needs its own way round.

## Requests

A request that has both its forwards left goes to another replica if the node's own replica has known no leader for an election time, or if the leader's link is *broken*.
That replica forwards it to the leader. A client's own request goes round only in the first case: in the second the client can be told the leader.

A link is broken from when a forward on it gets no answer, until a ping is answered within half an election time. Hearing the other node is not enough, since a link can fail one way.

A node with no replica remembers, for each group, the last replica that was no help, and begins after it. That the table calls a node down only orders these choices.

## Reports

A node whose reports get no answer from the control group's leader asks other nodes to pass them on, and keeps to the first that brings an answer back. Every 5 s it also tries the direct way.
So it stays up in the table, and its splits, moves, sweeps and clean-up go on.

## Cost

A request that goes round takes two forwards instead of one. If its bucket has also just split, it is refused and sent again. Requests wait up to about 2 s after the cut before they go round.
A node sends three pings a second on each broken link that it has wanted in the last 30 s. Speed was not measured.

## Options that lost

| option | why not |
|---|---|
| Pass whole frames through a third node | It would cover every message at once. But a frame's sender is tied to its connection, by TLS and by the check for twins, and snapshots would cross two links. |
| Have a node with a broken link give up its buckets | Both ends are alike, and either may be needed for a quorum. Its coordinator would still need the way round. |
| Refuse at once at a replica with no leader | Clients would poll through every slow election, where now they are served the moment that it ends. |
| Forget a broken link after some seconds | Every few seconds all requests would stall to find out again, long enough to lose a lock. |
