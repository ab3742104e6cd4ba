# `node trust` trusted another node at the same address

**Group.** Two cases were taken for one.

## Found by

A model tester, on 0.3.0.

## How it showed

`node trust 4`, for a removed node, trusted node 5, which had its address and an old disk. A write was lost.

## Cause

The order went by the address and named no node, and a removed member was accepted.

## Fix

A removed node is refused. The command asks the node who it is, and the order names that id and that start. Any other process refuses it.

## Test

`OrdersTest.aRemovedNodeIsNeitherUndrainedNorTrusted`. Without the fix, the order was sent to the address until it timed out. `IdentityTest` has the refusal by another process.

## Cost

The command first asks every node, and still needs no quorum.
