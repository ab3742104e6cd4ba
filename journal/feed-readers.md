# Feeds: cursors that say what was read, and readers that meet

## Cursors

A cursor was a timestamp and a generation. An acknowledgement by cursor so lost all that a batch's own carries, and could skip another prefix, part or feed, or [the first copy of a feed that was created again](bugs/old-follower-skips-first-copy.md).
Each of those had got a patch of its own, and one stayed [open](bugs/python-cursor-acks-other-prefixes.md).

A batch's cursor now ends with its whole acknowledgement, as it would be sent, and a checksum. `Batch.acknowledge` goes through that text, so there is one way, and the two can't differ again.

| for a cursor without that | verdict |
|---|---|
| Accept it, as before | It can skip. |
| Ignore it | Safe, since changes come again. But a program that only has such cursors would never advance, and not know why. |
| Refuse it if it would move the feed | Chosen. One that 0.6.0 saved costs its program one batch again. `skipTo` is for those who mean it, such as the continuous backup. |

Nodes still accept what 0.6.0's clients send, or a rolling upgrade would stop their pipes. Python's prefixes belong to `changes()`, so a cursor that is taken before that call promises all of the feed's keys, and fewer are then refused.

## Readers

None of the options that lost was built.

| option | verdict |
|---|---|
| A lease alone | A reader that is paused with a change in hand writes it after any check that we can make. |
| Leases in the table | Three changes of the table for each batch in place of one, and each goes to every node. |
| No lease, and only the rule below | Safe unless the slower reader is killed. But two live readers would undo each other's acknowledgements for ever. |
| A lease in the leader's memory, and that rule | Chosen. |

**The rule.** Acknowledgements are numbered, and a batch remembers the last number of its rows. If another reader has acknowledged since, either may have written last. Only keys that changed after the earlier
snapshot can be wrong, so this acknowledgement leaves the position at the earliest snapshot of those readers, which may be a move back. It gets a number too, so a third reader that is under way is caught in turn.
A batch that lost its lease and is closed unfinished sends the same, but never moves anything forward.

My first version compared positions, without numbers. That misses a late reader whose snapshot is above the position: it changes nothing, and the reader under way passes.
The second gave a follower a new name whenever it started again. Cursors that were still in its pipe then counted as another reader's, and made it start again, for ever. Both were found on paper.
So a part also keeps the last number that was not its latest reader's.

**The way back** needs the deletions, so a feed keeps them for an hour behind its readers. A reader that comes later is told that its copy may be wrong. To end the feed instead would let a suspended `changes | less` cost a whole new copy.

**The lease** lasts for 10 s. A new leader of the control group grants none for that long, but renews any, so a follower waits only for its next renewal. A certificate that may not move a feed takes no lease, or it could block the real reader.

A reader that wakes, writes, and dies before it closes its batch has [an entry of its own](lost-batches.md).

## Checked by another model

Three Python readers and two `--follow --ack` ran on three real nodes, with TLS, two loops and a link agent. Readers were paused for 22 s while each node in turn was killed. After 14 overlaps, both copies equalled the store.
Old and new clients acknowledged at each step of a rolling upgrade, a saved cursor of 0.6.0 was refused, and a piped follower's cursors were taken.

It found [a feed that never moved](bugs/feed-never-moves-for-late-acknowledgements.md), [a skip that ended the way back](bugs/skip-ends-a-feeds-way-back.md) and [a cancelled close](bugs/cancelled-close-forgets-overwrites.md).
A batch that is never closed keeps its rows until its store closes, even once nothing refers to it. The next `read` says so at its timeout. That stays, since a batch's stream can outlive it.

The changed older tests are as strict as the new rules allow. Not tried: limited certificates, a recovery beside readers, and Java programs other than the command.
