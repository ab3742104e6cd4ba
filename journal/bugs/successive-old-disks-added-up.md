# A stale leader or candidate added up the answers of two successive old disks

**Group.** A quorum was miscounted.

## Found by

A model of the restart rule, during work on 0.5.0. No seed and no real run had shown it.

## How it showed

Replica 1 asks for an entry, a confirmation or a vote, and is cut off. The others go on. One of them returns from an old disk,
answers replica 1, and is proven again by the real leader. Then another does the same. There was never more than one old disk, yet replica 1
now had "a majority plus one". Scripted against `raft`, it overwrote a committed entry, confirmed a stale read, or became a second leader of its term.
It takes five voters, or three and a move: otherwise the first old disk can't be proven without replica 1, which then hears of the newer term.

## Cause

"One more than a majority" is safe because at most one of those answers is from an old disk. That holds at one moment, and the answers were gathered over any length of time.

## Fix

An unproven answer counts only for a question that was asked after its start was first heard from. All counted starts were then running when the question was asked.

| question | how its start is known |
|---|---|
| an entry | An acknowledgement already named it. It now counts from that start's marker on. |
| a confirmation round | A confirmation now names it. The first from a start opens a new round, in which it counts. The model had treated rounds as entries. |
| a vote | A vote now names it, and counts if the pre-vote was answered by the same start. |
| a vote after a hand-over or a split | There is no pre-vote. If it would be won with the votes of unknown starts, it has served as one, and the next term's vote follows at once. |

A snapshot gives its receiver a new start, which only makes the rule stricter. A split's child is a new group with starts of its own, or is proven from birth and needs none.

Counting only proven confirmations would have been simpler. But reads would then stop whenever both followers have restarted and can't catch up, as on full disks.

## Test

`SuccessiveOldDisksTest` has the three questions, with five voters and with a move. All six fail without the fix.

`RaftSimulationTest` could already roll back one disk after another, and had never found this: a stale leader stepped down or heard of the newer term first.
A quarter of its runs now pause one leader or candidate, and show it each old disk in turn. That alone found one of three planted bugs, once in 10,000 seeds, because two disks were seldom
proven within one run. With calm spells for the others, 5,000 seeds find `late-acks` 57 times, `late-votes` 100 times and `late-confirmations` 22 times. 100,000 seeds pass with the fix.

## Cost

After all replicas have restarted, the first commit waits for the markers, which is one more round trip and sync. Nobody was served before those anyway. Proven replicas pay nothing.

## Not covered

A node of 0.4.0 keeps the hole while it leads or campaigns. Its votes and confirmations name no start, so all its starts pass for one, and a mixed group elects and restarts as before.
