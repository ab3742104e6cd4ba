# Two `init`s both founded a cluster

**Group.** Late, repeated or concurrent work.

## Found by

A model tester, on 0.3.0.

## How it showed

Two of five nodes were cut off just as an `init` had its last pledge. A second `init` took the other three. The first cluster could never serve.

## Cause

A pledge lapsed after 3 s, also one that a founder had counted.

## Fix

`init` has a second step. Once all have pledged, each node binds itself, durably, to the founder's address and a random round. The cluster
is founded when all are bound. A bound node repeats its pledge, and is free again only when the founder says that the round is over. The
founder never goes back to such a round, and welcomes nobody before its own table is on the disk.

Making the first pledge binding would have saved the step. But an `init` that waits for a mistyped address would then tie every node to a
first node that may be thrown away.

A sibling: `init`s that went to the same first node took turns at wiping each other's pledges, and none won. The later one now waits.

## Test

`IdentityTest.aFounderThatIsCutOffKeepsItsMembers`, also with a restart: without the fix both were founded.
`initsAtOnceAtOneNodeMakeOneCluster` failed too. `anInitThatEndsJustBeforeTheFoundingFreesItsNodes` guards the release.

## Cost

One more round trip and sync in `init`, not measured. If a founder is lost for good between the two steps, the bound folders must be emptied. They hold
nothing. `Pledge` and `Owner` have new fields. A node of 0.3.0 takes part, but its pledge still lapses.
