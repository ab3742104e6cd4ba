# A new node waited for ever if nobody was at its `--join`

**Group.** Two cases were taken for one.

## Found by

Known in 0.3.0.

## How it showed

A recovery had given up every node in the list. The new node ran on in silence, in no cluster.

## Cause

It could not tell dead addresses from nodes that wait for `init`, since those did not answer. The cluster has never heard of it, so nothing can make it join.

## Fix

A node in no cluster answers another's greeting. One that has heard no node for 5 minutes names its `--join` and exits with 1.
Exit 2 lost: the listed nodes may only be down, and systemd would not try again.

## Test

`LostNodesIssuesTest.aNewNodeDoesNotWaitForEverOnAddressesThatWereGivenUp` failed without the fix. It now counts the node's exits, since the simulator restarts it. Another test there has a node wait for `init` for 400 s.

## Cost

With no supervisor, an empty node that starts over 5 minutes before all that it lists must be started again. Nodes of 0.3.0 that wait for `init` do not answer, so they count as absent.
