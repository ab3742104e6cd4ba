# `recover` could rebuild a group on a draining node

**Group.** A rule missed a path or another feature.

## Found by

Reading, during work on 0.4.0.

## How it showed

It has not been seen in a run.

## Cause

A group with no survivor went to the emptiest node, which a draining one tends to be. That node may be removed before it has rebuilt anything.

## Fix

A node that is leaving is the last choice. The control group's host still follows only from who answers, so that two commands can't choose different ones.

## Test

`LossesTest.aDrainingNodeIsTheLastChoiceOfHost` got the draining node without the fix.

## Cost

None.
