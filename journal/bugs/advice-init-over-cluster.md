# `status` advised `init` over the members of a living cluster

**Group.** Two cases were taken for one.

## Found by

A model tester, on 0.3.0.

## How it showed

A cluster had grown from three nodes to five. The first three started on empty disks, with a `--join` that named only each other. `status`
advised `init`, which worked, and clients were told "not found" for acknowledged rows.

## Cause

An empty node refused `init` only if its `--join` led to a cluster. It kept no note of the frames that the two other nodes kept sending.

## Fix

An empty node that a cluster's node has called in the last 5 s refuses to pledge itself, and says how to rejoin or to free the address. It
listens for a second before its first pledge. `status` and the refusal of other requests give that reason in place of the advice.

The node still does not join the caller, since the address may have passed to another machine. A cluster that can't reach any of the nodes
can't be known to them: that is the same as one that was stopped for good.

## Test

`IdentityTest.andOnThoseWhoseJoinNamesOnlyEachOther`, at once and a minute after the start: without the fix `init` succeeded.
`StartTest.initIsNotAdvisedWhereAClusterExpectsAMember` checks what `status` says. `aNewMachineAtADeadMembersAddressJoinsOnlyWhereItsJoinLeads` used to found a cluster at an address
that a running one still called. It now expects a refusal there, and founds it while the old cluster is stopped.

## Cost

`init` waits until each node has run for a second. A dead member's address serves a new cluster only after `node remove`, or once the old
cluster is stopped. `Condition` has a new field.
