# `transact` did not rerun after a scan that was too old

**Group.** A rule missed a path or another feature.

## Found by

A model tester, on 0.3.0.

## How it showed

A client was paused within `transact`. Its scan was then too old, and `transact` threw that, with over a minute of its timeout left.

## Cause

Scans and reads of changes go round `Txn`, which so never learned that it had outlived its snapshot.

## Fix

A scan tells it. A read of changes may be too old for its earlier timestamp alone, which no rerun mends, so it reruns only if the fence has passed the transaction's start.

## Test

`OutlivedSnapshotTest`. Without the fix, the scan and the read of changes both threw.

## Cost

One request for a timestamp after a read of changes that is too old.
