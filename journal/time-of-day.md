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

## What is left

- While the oracle hears only one other clock, a fast one still moves the timestamps. Keys that are written then expire late, and a feed that is being read shows too small a lag. `TimeOfDayTest` has this as an expected failure.
  No choice of timestamps avoids it: a clock that jumps an hour ahead looks just like the first of two slow ones that is set right, and then keys would expire an hour early, which is a loss.
  Only hindsight tells the two apart. A rule would have to date each key by the timeline, and that would have to be kept for the longest rule's time, through recoveries too. That was not built.
- If two nodes start at once with different clocks and hear no third, each believes its own. Snapshots by the times of that period are refused, and [so are leases](bugs/leases-go-by-one-clock.md), but lags go by the leader's clock.
- While most clocks are wrong, as the only one of a single machine can be, an age counts back from their time.
- With more than 512 marks in the history that is kept, the older ones are thinned out. Each line knows by how much it may be off, and a time that is in doubt by over a second is refused.
- Times from before the last leader of an earlier release are still read from timestamps. A rebuilt oracle knows only the jumps that its survivor had heard of.
