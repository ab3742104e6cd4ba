# The control group as a witness of disks, and a word on twins

[Catching old copies](old-copies.md) relied on whoever happened to have heard a disk. A design study showed two losses where some node knew better, and one where none did but a wait would do.

## Marks

- Each report has the node's *mark*: its folder, its start and its last synced batch. Relays pass it on with the report.
- The control group's leader commits new marks once a second, in an entry that leaves the table's version alone. So no node is sent anything.
- Each start asks that leader for its own marks, with the confirmed table that it asked for anyway in some cases. It judges its folder itself, by the test that it uses for a peer's question. It is then *vetted*.
- Only a vetted start reports marks, so a copy can't replace the mark that tells against it. One whose number is below a mark's starts again.
- An unproven vote counts only if its node is vetted, and is added up only by a node that is vetted or proven. The exception is a benched pair with a proven member, which has every commit.
- Every replica of the control group also uses the marks as a witness. A group that is rebuilt has none, so its survivor must catch the copies before that.

The study's patch had ten lines. Reading it showed why more were needed:

| option | what happened |
|---|---|
| The patch: an unvetted voter of an open group counts as emptied | It exempted every group with a bench. But an ordinary quorum is accepted there too, so two copies that had the bench would serve with the benched node. An emptied pair member needs other evidence, so *unvetted* became a standing of its own. |
| Vetting is a confirmed table, which the leader refuses to a folder that it doubts | That request may reach the leader through another node, and a new leader has heard nothing. The marks are now in the answer. |
| Marks in the table | Every node would be sent every node's mark each second. |
| A mark moves only with the logs of buckets and the oracle, so that an idle cluster commits none | Built, and deleted: an idle oracle commits about as often, so 19 entries in 20 s stayed. |
| Wait for all nodes that may have heard the disk | One dead node would then stop every restart. |

A wrong guess: that followers of the control group need not look at the marks. A test with clocks five minutes behind had the *true* disks accused, by a follower that had heard only a copy's low start, and took it for the earlier one.
Taking the marks ended that too. A witness outside the control group that missed the true disk's last start could still reason so. That was not reproduced, and would cost a recovery, but no commit.

### The two tests that the patch broke

Neither failure came from its rule. It shifted the timing.

- A test of trust in an unheard copy restarted its nodes in the instant of their crash. A frame of the dead start was still on its way, reached the restarted witness, and got the copy caught. Its successor leaves a second between the two.
- A test allows idle benched buckets four messages each per rest, and saw 1,217 for 1,200. A follower's answer rides in its next beat, and if that comes after the leader's, the heartbeat is repeated. With the nodes' beats in the same tick, half were. The present code passed it under 20 of 20 seeds.

### What it costs

- Buckets and the oracle wait for the control group if two of three replicas restart together. One restart at a time does not.
- One request for each start, about 40 bytes in each report, and one entry a second with that much for each loop. Commits are not touched. Speed was not measured.

## A word on twins

A benched pair proves a start by itself. If one of it is then emptied, nobody knows whether [a second process](bugs/twin-serves-with-emptied-partner.md) has committed in the other's place. So the group waits for `node trust` in that other one.

| where the word is kept | verdict |
|---|---|
| The study's patch: in the node that counts the votes, for 60 s | A word from before the second process ran would count. And the emptied replica may have the longest log, so that only it can be elected, while trust is refused there. |
| In the emptied node's process, which is told by the trusted one, and says so in its frames | Chosen. The word covers the time before it, and that process remembers any twin that it meets afterwards. So it needs no clock, and ends with the process. |
| The control group's marks, with no operator | A twin that a proven partner accepts never waits for them. |

Two intact votes of a pair would know of each other's twins, so five replicas need no word. With the word, the benched node may no longer be needed. The model of benching demands it, so that was left alone.

On real processes, following the first advice, to start the second process again, got its disk caught: the benched node had heard the first one get further. A recovery takes that disk as it is, so `status` says so.

## Checked by another model

It found one loss: [a twin beside a caught copy](bugs/twin-serves-with-old-copy.md), which the guard had skipped. That takes two old copies, and so more than is promised, but a wait avoids it.
The price is 0.6.0's promise that a benched pair serves with an old copy and no operator. The first form of the fix also stopped a group whose lost node returned at once, so `--lost` now gives that node's next start the word.
`--lost` itself lets a first process go on without its twin's commits, and `status` now says so.

| what ran | result |
|---|---|
| Four real nodes, upgraded from 0.6.0 with two restarts at once, a bench and four power losses on the way | Each time they served by themselves with all 200 keys, and no disk was accused. |
| Three real nodes with TLS and two loops: an old copy beside a bench, and an empty disk beside a paused node | `status` asked for `node trust`, which ended the wait with all keys. |
| Six real nodes lost power, and two of the control group stayed dead | `status` named the wait, and `recover` ended it with all keys, rebuilding no bucket. |
| Simulated: two copies, and a lost control group whose survivor restarts before or after them | Both were caught. |
| Simulated: two or three restarts, with one node cut from the control group's leader | It is vetted through another node. |
| The same, cut from all of that group | The bucket waits, which is new. `status` names the network and `node trust`. |

Shared votes and clocks that are set back were only read.

## What is left

Each of [these arguments](old-copies.md#what-no-rule-can-do) was read again. They are now the [limits](../docs/promises.md#old-copies-that-cant-be-told), and `OldCopyLimitsTest` has what is still promised.

| argument | verdict |
|---|---|
| Two copies from after the last that anybody heard | It holds, but the marks shrink it from any age to two seconds, unless the copies include the control group's majority. That group has nobody to ask: with the other nodes silent, it must restart. |
| `--replicas 1` | It holds only for the node with the control group. Any other's copy is refused. |
| Trust in a copy | It holds. The order exists for the run that looks the same. |
| A machine that is rolled back with its memory | It holds. Some hypervisors tell their guests, but a node can't rely on that, and may answer before it has looked. |
| Damage to all replicas in one stretch | [It holds](beyond-any-fix.md#tables-that-are-damaged-beyond-their-parities). Reads are refused, and a new write of a key is readable. |
| Both sides of a partition, a promotion, a late order | [They hold](beyond-any-fix.md#two-sides-of-a-partition): the side that acts can't tell a peer or an answer that is gone from one that is late. |
