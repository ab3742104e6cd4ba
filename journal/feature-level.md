# The feature level

A cluster is upgraded node by node, and 0.1.0 stops at a log command that it does not know, ignores a field that it does not know, and answers an unknown operation with OK.

## What was chosen

The table has one number. The control group raises it once every member's last report allows, and every member that is up has reported to this leader. A member that is
down holds it back: to ignore it would turn its return into an outage of that node, at a moment that nobody chose.

| option | why not |
|---|---|
| A new wire version | Old clients and old nodes could not talk to new ones at all. |
| A flag for each feature | Nothing would use one without the others, and every subset would need testing. |
| The operator finalizes, as in Kafka | One more step to forget, for a way back that the folder's format does not give anyway. |

## A node that is too old

A node from 0.2.0 on sees the cluster's level in every frame and in its own checkpoint, and stops before it acts on either.

0.1.0 can't be taught that. On an upgraded folder it stops, because of the folder's format. With an empty folder or an old copy, the only clean exits that another node could
provoke say "removed from its cluster: use an empty folder", which would send an operator to wipe a disk. So the others ignore it, log that, and `status` names it.

It can still be sent log entries, if its old copy happens to match a leader's log. That is why a new meaning takes a new kind of command, never a new field: it then stops at the entry, and does not apply half of it.

## Unknown fields

The decoder dropped them, to bound what a frame can cost in memory. They are kept now, and counted like nested messages. A frame's own unknown fields are still dropped: the first version kept them, and the
fuzzer's rule that a client's frame holds nothing but requests failed.
