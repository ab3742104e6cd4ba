# A promotion of small keys needed more room than was kept

**Group.** Disk space was not counted or not freed.

**Found by** a model tester of [the room that a standby keeps](promotion-fills-disk.md), in one run with nine million small new keys. The promotion stood still with 21 MiB free.

**Cause,** by reading. The reckoning counted keys and values, and nothing for a version's timestamps.

**Fix.** It adds 48 bytes for each key.

**Checked** by one run of the tester's script, in which no sample showed under 195 MiB free. `StandbyRoomTest.smallKeysNeedRoomForTheirTimestamps` fails without it, and has a plant.

**Cost.** With small keys a standby counts as full sooner: there at 400 MiB free, and before at 237.
