# Timestamps and the time of day

A timestamp begins with Unix milliseconds, so much of the code read a time from it, or made one from a time. But each failover puts timestamps up to 3 s ahead,
as do a lease's early end, a restore and one fast clock, and they return at an eighth of the time. Testers showed nine bugs from that, four of them with right clocks.

## What there is now

- **Each node compares clocks** (`Clock`). A machine has one vote, and each of its processes has one in that. A reading that agrees with the node's own clock, given its age, counts as exactly that clock,
  so right clocks lose no precision to the network.
- **Two clocks have no majority, and the two uses part there.** Timestamps follow the later, since one that lags has a key expire early. The time of day stays with the clock that did not jump.
  A node that has just started can't know which that is, so beats carry the sender's time of day if clocks have agreed on it. If neither node knows, the time is *disputed*.
- **A time is placed only if it came once.** A line of the timeline on which clocks were set or disputed counts only if no other has that time. A disputed time, and one that two lines have, is refused.
- **The oracle keeps a timeline** of marks, with straight lines between them that are right to 10 ms. It goes into the log with each ceiling, and at once when it bends. A successor replays how the last leader went on.
- **What outlives the timeline records its own time:** a backup, a restore point and a standby's snapshot.
- **What must be exact uses no time.** A planned switch compares a cursor.

## Options that lost

| Option | Why not |
|---|---|
| Only have the oracle follow the median | Failovers put timestamps ahead with right clocks. |
| Have a new oracle wait until the clock reaches its ceiling | Every failover would stop all transactions for up to 3 s more, and a restore from a cluster that was ahead for much longer. |
| Store a time with each commit | It changes every row's format, and a snapshot is still a timestamp. |
| Translate by the skips that retention uses | They err on one side on purpose. A rewind can afford neither side. |
| Never let the time of day go back | One fast clock would then stop it for as long as that clock was ahead. |
| Of two lines with one time, take the older, or the newer | The older is right after a slow clock and the newer after a fast one, and a step back looks the same in both. |
| The control group's clock for everything | Transactions and queues must work without that group. |
| Of two clocks, have timestamps stay with the one that did not jump | A clock that merely runs slowly never jumps. Keys would expire early, where now they expire late. |

## Keys whose timestamps are ahead

A rule took a key's age from its timestamp, so a jump of an hour delayed expiry by an hour, and one of 100 days by 100 days. While the oracle hears only one other clock, no choice of timestamps avoids the jump:
a clock that leaps ahead looks just like the first of two slow ones that is set right. This page once concluded that only hindsight tells those apart. But nothing need tell them apart, since **the time that has passed since** is the same in both.

So the oracle counts it (`Ages`), in a second timeline of at most 64 marks that is never cut off. A rule takes a key if it is old by its timestamp, as before, or by that count. The count errs only downwards.

| option | verdict |
|---|---|
| Date keys by the timeline of the time of day, as a design study proposed | Tried as the plant `ages-go-by-time-of-day`. When two slow clocks are set right one after the other, keys expire an hour early. |
| Count by the clock that retention goes by, the earlier of two | Tried as `ages-go-by-earlier-clock`. A clock that is behind and being slewed is the earlier one, and runs fast. Keys expired early. |
| Subtract the skips that retention keeps | Not built. They end at the safe point, and timestamps that are ahead go at 7/8 of the time, so a rule of 90 days would be 13 days late. |
| Each rule notes a timestamp at each pass | Not built. It knows nothing of the keys from before it was set, and its notes would be in every change of the table. |
| **Count while both middle clocks and the node's own go on, and only beside another machine** | Chosen. |

With a rule of 60 s and a clock an hour ahead, the simulator's keys are there at 60 s and gone by 74, where 66 is on time. On three real processes with a rule of 30 s, 0.6.0 still had the key after 90 s, and now it was gone after 39.
In a simulated year with ten failovers a day and a jump of up to 100 days each month, 64 marks dated no timestamp early, and none over 4 minutes late.
It costs the oracle's log up to 1.5 KB in each entry, about one a second, and each rule one more request a second. No commit is touched.

I first tested the rule about another machine in a cluster with one replica, and its plant survived: the oracle has three members even there. `AgesTest` has it now.

### Checked by another model

Three real nodes had a rule of 25 s, through a rolling upgrade from 0.6.0, a kill of all, and a pause of each. The 22 keys that expired were first missed after 30 to 43 s.
Their clocks were right: fast ones were only read for, beside the simulator's tests. A rule whose age is changed is a new job, and keeps no count of the old one.

## What is left

- While the oracle hears only one other clock, a fast one still moves the timestamps. [A feed's lag](bugs/feed-lag-while-timestamps-are-ahead.md) may then be a few seconds too small.
- Time that no oracle has counted is lost to a key whose timestamp is ahead: while the cluster is down, before feature level 7, before a promotion, and since the last entry that a rebuilt oracle has.
  Such a key is late by that time, or by its timestamp's lead if that is less. Only a time of day could fill the gap, and it is the thing in doubt.
- If two nodes start at once with different clocks and hear no third, each believes its own. Snapshots by the times of that period are refused, and [so are leases](bugs/leases-go-by-one-clock.md), but lags go by the leader's clock.
- While most clocks are wrong, as the only one of a single machine can be, an age counts back from their time.
- With more than 512 marks in the history that is kept, the older ones are thinned out. Each line knows by how much it may be off, and a time that is in doubt by over a second is refused.
- Times from before the last leader of an earlier release are still read from timestamps. A rebuilt oracle knows only the jumps that its survivor had heard of.
