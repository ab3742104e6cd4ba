# A sound node took its own dead start for a twin

**Group.** Two cases were taken for one.

## Found by

A model tester, on 0.3.0, and the simulator's seeds 14029, 19571, 56002, 278827 and 317898.

## How it showed

A node came back on an empty disk with a clock that was behind, so its start had a lower number than the dead one. That should cost one more
start. It exited with 2, which systemd does not restart.

## Cause

The node took two sightings of the higher start, 1.5 s apart, for life. Sightings were dated by when a frame was read. Peers that woke from a
pause read the dead process's last frames late. In the three lower seeds, the node itself read refusals late or out of order.

## Fix

No correction of the dates can help, since any frame may be late. A peer that refuses a number now challenges the process with the highest
to repeat it, and passes the answer on in its refusals. A process exits with 2 only on seeing its own number there, which no earlier one could have known.

## Test

`TwinFaultsTest.norAreItsLastFramesWhenPeersReadThemLate` and `norAreRefusalsThatAreReadLate`. Both ended in "another process is running" without the fix.

## Cost

`Start` has two new fields. During an upgrade, the overtaken one of two real twins exits with 1 in place of 2 if the other, or all peers,
still run 0.3.0. Only one of them counts, as before.
