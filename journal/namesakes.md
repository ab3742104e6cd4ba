# A name is not a table

Model testers found eight bugs of 0.7.0 with one cause: a table's name was taken for the table, or a record named a table where no node looked. All took plain use, and most a table that was dropped and created again.

## Who judges a name at a snapshot

| option | why not, or why |
|---|---|
| Each caller compares the snapshot with the table's creation, as the gateway did | Five callers in two languages, and Python's `table=` has no snapshot at hand until its first read. Clients of 0.7.0 would stay wrong. |
| Resolve the name as of the snapshot | That gives the dropped table, which is refused anyway. It needs its entry, and a question for each snapshot. |
| **The node refuses the id at that timestamp** | Every read and lock passes `TableCheck` with both. Clients only look up what a name means now. |

The gateway had refused every snapshot from before a table's creation. Nodes refuse only where the name may have meant another table, since a feed that is older than its table must keep working, and an empty answer is then right.

## Remembering a namesake

The catalog travels in every change of the placement table, so it can't keep each dropped name. An entry has `namesake_until`, and the catalog has `forgotten_until`, the end of the last table that it dropped from its list.
A new table gets its own creation if its name is listed, and otherwise `forgotten_until`. So forgetting errs only towards a refusal.

Forgetting each cleared table at once would have been simplest. But then any scratch table's drop would send a lagging feed of a later, unrelated table back to 0. So entries wait for the lists of changes while there are at most 128.
Below that, `forgotten_until` is older than anything that the cluster can answer, and nothing is refused in vain. A standby's readers can be further behind, and may be.

A hold of a whole snapshot keeps every later snapshot readable, and a backup of one needs its tables. So such a hold still limits drops to 512, which `NamesakesTest` has as a known issue. To forget a table under it, the cluster would have to refuse backups of the snapshots in that table's life, whose keys would else come back with no table to delete them.

## Additions

The first plan was to check a record at the first node, beside the key's own table. That would have stopped folds: one that ends within a record puts the rest back, and that may name a table that has been dropped since. Workers of 0.7.0 would have failed at it for ever.
A Java record's column has its transaction's start, which would tell the two apart, but Python's has not. So the leader reads whether the key has a version, which it does only for a record that it would otherwise refuse.

## Ids of other clusters

An id above a node's highest may be news, or foreign. Raising the highest serial with the time would take a change of the placement table for each step, and a new foreign id would still wait.
Holding the request while the node asks would delay it when the control group is down. So the node answers "retry", asks, and remembers up to 1,024 ids that the control group lacked.

## Who dates a table

`created` and `dropped` were first the timestamps that the operator's client took before its order. A create during the drop then [served the old table's last snapshots](bugs/create-during-drop-serves-old-snapshot.md), in 15 of 15 tries.

| option | why not, or why |
|---|---|
| The client asks the control group for the name, and then takes its timestamp | That group knows of the drop before the nodes do, and they serve the old table meanwhile. |
| A second order raises `namesake_until` once the create has returned | A client that dies between the two leaves the gap for good. |
| **The control group dates both orders, and a create waits for the drop to spread** | It is the same wait as for the drop's answer. Observers were dated that way already. |
