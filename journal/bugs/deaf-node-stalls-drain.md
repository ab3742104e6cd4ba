# A node that received no large packets counted as up

## Found by

A model tester, on 0.3.0.

## How it showed

With a wrong MTU on one node, 16 groups stayed short of a replica, and a drain of another node did not end.

## Cause

A node was live if its reports arrived. This one was kept as a replica, and chosen for more.

## Fix

Every 5 s a node asks for an answer that is padded to 9,100 bytes. After 5 s more without one, it marks its reports, and the control group does not count them. So it is down, and repaired like any other, until a padded answer arrives.

This does not find a narrow link between only two nodes, or a control group's leader that is itself deaf.

## Test

`LinkFaultsTest.aNodeThatReceivesNoLargeFrameIsReplacedUntilItDoes`. Without the fix, the node was not replaced. `soIsOneThatLeadsTheControlGroup` is expected to fail.

## Cost

New fields in reports and their answers, from feature level 4. The control group's leader sends each node 1.8 KB a second more. Speed was not measured.
