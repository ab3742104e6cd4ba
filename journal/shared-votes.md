# Moves that share a vote

A move added a voter and then removed one. In between there were four votes, of which one zone or machine often had two. And any change of voters ended a bench, so a restart beside a dead node stopped a moving bucket.

## The design

- A newcomer shares the vote of the voter that it replaces, as loops of one process already did. The vote counts only if both agree. So the quorums are exactly those that are quorums before and after the move.
- If several leave, it takes the nearest: in its process, on its machine, or in its zone.
- A bench counts votes. A voter that joins or leaves a vote of the pair joins or leaves the pair, and the group stays benched. A group with a shared vote can also begin a bench.
- If a move gets another target that keeps both sharers, one gets a vote of its own again.
- A pair with a caught old copy needs one whole proven vote.

Nodes of 0.5.0 understand such configurations, but [never part two sharers](bugs/old-leader-keeps-shared-vote.md). So this needs feature level 6.

| option | why it lost |
|---|---|
| Begin no move while a voter is away | A drain beside a lost zone would not end, and a move that was under way would still have no bench. |
| Swap one of the pair for the newcomer in one entry | In the model a deposed leader commits. |
| Let either sharer cast the vote | In the model a leader lacks a commit. |
| Let any proven voter of the pair vouch for its emptied ones, as before | Our first form. In the model, B and D remove C and lose their disks. C is proven and has not heard of that, so it leads without their commits. |

## Checks

The design study's model of the bench got shared votes and these steps. It found the three losses above within 15,000 random runs each.
With the final rule it found none in 16 million runs, with three or five voters and old and emptied disks, nor in a search of 63 million states that starts on the bench. It has one shared vote at a time.
`MoveVotesFaultsTest`, `VoteSharingTest` and `SharedVoteTest` have the scripted cases.

At first the advice of `status` still counted voters. In one random run of 400 it then said "electing a leader" of a group that needed `node trust`. It now counts votes.
That group was growing, and a shared vote had kept it at four. So a group first gets all its new votes.
[`node ok-to-stop` and the margins of `status`](bugs/ok-to-stop-ignores-shared-votes.md) had the same mistake.

A later reading found two more, which were changed with no test of their own. The wait for full disks before a promised page counted voters.
And a promotion dropped any benched voter at once, even a running one whose sharer was dead, without asking whether its rows were needed.
`Layout.areTooFew` rightly counts voters: of three, two must take the next configuration, however they share votes.

## What is left

- A change in the number of replicas passes through an even number of votes, and ends a bench. So does a move that comes to keep both sharers. Three could become five through two shared votes that are parted at once. That was not built or modelled.
- Beside a benched node, the newcomer is one of the pair. If it is lost for good, the bucket waits as for any of the pair.
- While a vote is shared, entries and rounds go to all voters at once. Speed was not measured.
