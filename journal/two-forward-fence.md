# The two-forward fence

## The problem

LH* promises two forwards in a file that stands still. If the file grows while a request travels, each hop can be out of
date again: with M = 4, hash 7 can go 0, 1, 3, 7. In the design study, 4.3% of requests took more than two forwards
without a fence and none with it (design-study figures). Moves and leader handovers have the same effect as splits.

## Options

| option | verdict |
|---|---|
| One global fence: no change until every node has the last one | Correct, but a cluster makes one round of changes every two report periods, and repair or a single handover resets the wait for all buckets. Not built. |
| The controller remembers when each range's home last changed | Lost in a failover, so a new leader would have to wait out a global fence first. Not built. |
| Use the entry's own `version` | Built. |

Every entry already carries the table version that last changed it, and that is never older than the last change of its
home. So the rule is one comparison: an entry may be given a split, a target or another preferred leader only if it has
none pending and its version is at most the oldest view of any live node. It errs on the safe side (a change of a
follower also counts), it costs no memory, and a new leader needs nothing but reports. A node that has not yet reported
to this leader counts as view 0 until it does or is declared down.

Splits run several at once, but only within one level: the next level starts when the image has reached a power of two.
Together with the rule above, a live node's view is at most one split behind on any key range, which is what its
`owner` look-up can absorb.

Repair of a bucket with a silent replica does not wait, and neither does giving a stuck move another target. A drain does
wait, since nothing is at risk.

## Evidence

`TableRules` keeps, apart from the controller, the version at which each bucket's level or preferred leader last
changed, and compares it with the nodes' true views at every order. With the comparison removed from `Plan.settled`, it
fails in the first growth run (5 nodes to 20, at table version 219). `ControllerTest` holds one node's view still: the
file stops after one level, stays there across a failover, and goes on once that node is down.

## The price

A node that can send reports but hears no answers stops all planned changes, though not repair, until that is mended or
it is stopped.
