# A node that received no large packets counted as up

**Group.** A stale or partial view was trusted.

## Found by

A model tester, on 0.3.0.

## How it showed

With a wrong MTU on one node, 16 groups stayed short of a replica, and a drain of another node did not end.

## Cause

A node was live if its reports arrived. This one was kept as a replica, and chosen for more.

## Fix

Every 5 s a node asks for an answer that is padded to 9,100 bytes. After 5 s more without one, it marks its reports, and the control group does not count them. So it is down, and repaired like any other, until a padded answer arrives.

The control group's leader answers its own reports without a network, so at first it always heard. While its replicas are behind, it now asks the other nodes that are up for the padding, each in turn, so that a dead one doesn't make it deaf.
Our first try asked the control group's other members. After a recovery those are all lost, so the lone leader ignored its own reports, and the recovery never ended: 12 of 1,500 seeds.
Our second asked always. Those few frames gave three scripted tests another course, on which they missed their bounds: 8 hand-overs for under 5 in `HeadroomTest`, 25 ms for under 13 in `SlowNodesTest`, and a delay of 466 ms for over 500 in `HoldingBackTest`. So those bounds hold for their own seed, and not for every one.

This does not find a narrow link between only two nodes.

## Test

`LinkFaultsTest.aNodeThatReceivesNoLargeFrameIsReplacedUntilItDoes`. Without the fix, the node was not replaced. So it was in `soIsOneThatLeadsTheControlGroup`, without the leader's part. The two tests after that one guard the other side, and `norIsOneThatARecoveryHasLeftAlone` fails with the first try.

## Cost

New fields in reports and their answers, from feature level 4. The control group's leader sends each node 1.8 KB a second more. Speed was not measured.
