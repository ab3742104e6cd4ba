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

## Slow nodes broke it

On 150 machines with no fault, 200 requests were refused for needing a third forward (design-study figure). A node that was set aside
handed its buckets to its heirs, and the table went on naming it. So a stale request had no forward to spare for as long as that lasted: one to the
slow node, and one to the heir. The fence allows any one further change, such as a move, and that made three. The heir could also hand
the bucket straight back, if it had not yet heard of the mark.

The seeds missed it, because they check forwards only without faults, and count a false mark as a fault. One marked node of 12 with 64 buckets
did not show it either. `PlannedChangesTest` marks two of 20 with 256 buckets while six join, and sends every request to a random node: 10
refusals before, and none after.

| option | verdict |
|---|---|
| Forwarders skip a marked node | They can't know the heir, so the request still takes two. |
| The first forwarder tries again after a refusal | A third forward under another name. |
| A leader warns its followers, and waits for their last forwards before it hands over | It would cover restarts too, but adds a round to every hand-over and a wait on locks. Not built. |
| **The control group gives each of the node's buckets a target** | Built. The old objection was that the fence waits for the slow node. But it holds only entries that have just changed, so nearly all go in the same change as the mark. |

Three smaller rules keep a forward in hand. A move is finished even if its new leader has become slow. A bucket that is reported by another node
than its preferred leader is not balanced until it is back. And a client forgets a bucket's leader when its entry has changed, so that it does not
keep asking the node that was relieved.

A node that stops, flaps, or has a full or stuck disk still hands over outside the fence, as an election does. Those are faults, and a planned restart is
one too: it may cost a refusal and a retry.

The fence has since stopped waiting for [a few late nodes](relay-tree.md#one-late-node).
