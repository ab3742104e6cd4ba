# A Python follower went on across a recovery

**Group.** A rule missed a path or another feature.

## Found by

A model tester, on 0.3.0.

## How it showed

A follower passed its open snapshot's `timestamp()` to `changes` after a recovery had given up its side. It got no error, and kept a key that the cluster lacks.

## Cause

The store forgot its open snapshots at a recovery, and took any integer.

## Fix

[The same rule as in Java](changes-from-given-up-side.md), but it does not ask for the holds.

## Test

`test_a_timestamp_from_before_a_recovery_gives_no_changes` raised nothing without the fix.

## Cost

In a recovered cluster, a Python program needs a cursor to go on from an earlier run, also under a hold.
