# `node undrain` succeeded and did nothing

**Group.** A stale or partial view was trusted.

## Found by

A model, in a review of 0.3.0.

## How it showed

Through a node that was cut off, the command exited 0 and the drain went on. It also succeeded for a node that a recovery had given up.

## Cause

The client gave no order if one node's table showed the result already.

## Fix

The order is always given, and the control group decides. Parameters and observers to backfill come from a table that its leader confirms, and the nodes of a zone or machine from the newest table of any node.

## Test

`OrderFaultsTest.aDrainThatTimedOutDoesNotFollowItsCancellation` and `aLeaderThatIsCutOffConfirmsNoTable` cover the control group. No test runs the command through a node that is cut off, or after a recovery.

## Cost

That of [stamps and receipts](../orders.md#cost).
