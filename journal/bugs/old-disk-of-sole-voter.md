# An old disk of a recovery's only voter revives its groups (open)

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** Two of three nodes were lost and recovered, and the survivor's folder was copied. Two nodes joined and a key was written. When the copy started first, it gave the old value and took writes, also after the others had returned.

**Cause.** A recovery makes a configuration of one voter, and one restarted voter of one is a quorum.

**Fix.** None has been tried, for lack of time. An unproven sole voter of a group that should have more replicas could wait for `node trust`.

**Test.** `known-issues/old-disks/old-disk-of-sole-voter.sh`, expected to fail.

**Cost.** None.
