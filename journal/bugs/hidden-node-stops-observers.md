# A node that workers could not reach got no runs

**Group.** No way round a silent node or a cut link.

## Found by

A model tester, on 0.3.0.

## How it showed

With one sound node of three hidden from the workers' machine, 109 of 300 changes got no run. Reads and commits got through by forwarding.

## Cause

A request for work went only to the node whose work it was.

## Fix

If the worker gets no answer from a node that the table calls up, it names that node in the request and sends it to another, which passes it on.

## Test

`ObserverFaultsTest.aWorkerGetsTheWorkOfANodeThatItCannotReach`. Without the fix, that node's changes got no run.

## Cost

A new field in the request for work, from feature level 4. Workers of 0.3.0 still need to reach every node. Speed was not measured.
