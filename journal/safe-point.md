# The safe point, as the control group sees it

A bucket with no leader no longer stops it: see [clean-up-beside-a-lost-bucket.md](clean-up-beside-a-lost-bucket.md).

## The problem

A commit record may be removed only when no lock anywhere still needs it to learn its fate. So the safe point needs proof
from the whole hash space, while that space is being divided, reports are late or lost, and the collector of the proof
can be replaced.

## The decision

The table has two timestamps. The `fence` is raised to what the oracle calls collectable. Each bucket then refuses older
prewrites, resolves its older locks, and reports the fence at which it is clean, with its level. When all are clean, the
fence becomes the `safe_point`, and the next fence goes out in the same change.

Counting clean buckets is wrong: a parent that reports after a split speaks for half of the range that the table still
gives it, and the lock may be in the other half. Adding up 2^-level is wrong too, since a late report from before the
split overlaps the child's. Instead there is one bit for each entry of the table, and these never overlap:

- a report from the entry's level, or a lower one, sets it;
- a report from a deeper level does not;
- when a split is recorded, the child takes its parent's bit.

The bits are not replicated. A new leader starts with none, and the reports that come round in rotation set them again.

The fence is not raised while a round is open. Otherwise a slow bucket would chase a moving fence and the safe point might
never advance. One unavailable bucket therefore stops clean-up everywhere, which is the only safe choice.

## How often

A round costs every bucket a log entry, idle or not, and every node and client a table version. A fixed few seconds
would be 160 entries a second on a node with 800 replicas, for nothing. A round starts every eighth of the retention
time, but at least 2 s and at most 60 s apart, so the versions kept exceed the retention time by about a quarter at most.

`TableRules` checks every step of the safe point against the true state of every bucket, in all runs of
`ControllerTest`. One test keeps a lock in a bucket that splits five times, each time passing the lock to the child.
