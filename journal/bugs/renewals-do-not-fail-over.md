# Renewals kept going to a node that was no help

**Group.** No way round a silent node or a cut link.

## Found by

A model, reading the code.

## How it showed

In a unit test, every renewal went to the same node, which answered pings and held the rest.

## Cause

A renewal lasts 600 ms, and a node may hold a request for 1 s. Each began its search anew.

## Fix

After a renewal with no answer, the next goes to the next replica.

## Test

`LinksTest.renewalsThatGetNoAnswerTryEveryReplicaBeforeTheLockExpires`. Without the fix, they all went to one node.

## Cost

If answers take over 250 ms, some renewals take a forward. Not measured.
