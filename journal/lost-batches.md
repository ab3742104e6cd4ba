# Feeds: batches whose readers never say how they ended

A [lease](feed-readers.md) can't stop a paused reader from writing the change that it has in hand. The feed went back only if that reader then closed or acknowledged its batch. A tester killed it in between, and the copy kept an older value.

## What is built

The control group's leader remembers each open batch, with a timestamp at or below its snapshot. A batch is *lost* once another reader is given its rows. The feed then goes back to that timestamp, by an acknowledgement like the one that the reader should have sent:

| the reader | the feed goes back |
|---|---|
| closes the batch | at once |
| wakes, and so renews | 10 s after its last renewal, and again after 70 s. Clients now go on renewing a batch that they have lost. |
| is never heard again | a minute after the takeover |
| had its batch from an earlier leader | 70 s after the new one began, to the bound that the table has for the whole feed |

A renewal names the batch's snapshot. Until the first renewal, and for clients of 0.7.0, the timestamp is the batch's own beginning or the clean-up's fence, whichever is later.

## What no fix can cover

A reader that died in its pause sends the same as one that wakes at any later time, writes, and dies before a renewal arrives: nothing. Whenever the feed goes back for the last time, such a write can follow. Only the copy can refuse it.
So what is left is a reader that is silent for over 70 s, then writes, and dies within the moment that its overdue renewal takes, or while it is still cut off. The manual names this limit.

### An attempt to refute that

A model that had not written the proof attacked it on real processes.

| claim | outcome |
|---|---|
| The cluster can't tell the two readers apart. | It stands. No check in the client helps, since a pause can fall between any check and the write. |
| So no fix is possible. | Only for a feed that stops going back. One that went back at doubling intervals for ever would mend each such write in the end. But it would keep deleted names for ever, against the manual, and repeat ever more changes after one `kill`. So the 70 s are a choice, and only the existence of a limit is proved. |
| Only a silence of over 70 s is left. | **It was false.** Under 20 s were enough after [a second pause](bugs/second-pause-outlasts-redelivery.md), and 15 s beside [a new control leader](bugs/new-leader-forgets-open-batches.md). Both are fixed, the second from feature level 8. |

By reading, one more case is left: the feed goes back at most an hour behind its slowest part, and says nothing if a dead reader's snapshot was older.

## Options

None of those that lost was built.

| option | verdict |
|---|---|
| Go back when the lease ends | The late write is still to come. |
| Have the woken client send its unfinished acknowledgement with every renewal | The last one comes before the last write. |
| Go back after an hour, or at doubling intervals up to that | It covers longer silences, but each `kill` of a follower would repeat one or two hours of its part's changes, and the record would have to be in the table. |
| Take a closed connection for the death | A machine that dies closes none, and requests pass agents and other nodes. |
| Have every new leader go back, with no record in the table | It can't know how far, and feeds that nobody was reading would repeat their changes too. |
| Keep each open batch in the table | Every poll of 1,024 followers would change the table, which all nodes hear of. One bound for the feed seldom has to. |
| Only warn in `status` | It would warn after every restart of a follower. |

**A wrong guess.** A renewal's snapshot first always replaced the rougher timestamp. But a reader whose machine was suspended can take its snapshot after the takeover, with a clock that shows no pause. The other reader then has the older values. So the timestamp of a lost batch never rises.

## Pipes

`changes --feed` closes its batch when it has printed it, and the next command may apply it much later. To treat every batch that is closed unacknowledged as open would cover only a minute of that, and repeat changes after each look with `| less`. The manual's pipe takes a lock instead.
