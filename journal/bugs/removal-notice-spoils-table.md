# The notice for a removed node spoiled its successor's table

**Group.** A stale or partial view was trusted.

## Found by

Seed 28569 of the simulator, on 7d47b898. The code is in 0.3.0 too. It was not tried on real processes.

## How it showed

Hand-overs to one node were ordered every 5 s and never happened. In its own table it had a full disk for good, while the control group's table, of the same version, said that it was sound.

## Cause

A frame from a removed node is answered with a notice: a table with the newest version, and no change but that removal. It goes to the node's address.
A late frame drew such a notice after a new node had joined there. That one took it for all that had changed, and so skipped some versions for good. It could have missed a member or a placement in the same way.

## Fix

The notice is only one version above the frame that it answers. A later node at the address has a table from after the removal, so it ignores that. Nodes of older releases do so too.

## Test

`PlannedChangesTest.theNoticeForARemovedNodeDoesNotSpoilTheTableOfItsSuccessor`. Without the fix, the successor never learned of a new member.

## Cost

None.
