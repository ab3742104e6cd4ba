# An old disk of a recovery's only voter revived its groups

**Group.** A quorum was miscounted.

**Found by** a model tester, on real processes, during work on 0.4.0.

**How it showed.** Two of three nodes were lost and recovered, and the survivor's folder was copied. Two nodes joined and a key was written. When the copy started first, it gave the old value and took writes, also after the others had returned.

**Cause.** A recovery makes a configuration of one voter, and one restarted voter of one is a quorum. Two voters are no better: one of them
and a newcomer commit the step to three, so a copy of that one and the other's true disk are all the voters that either knows.
From three voters on, at least two of them see each change.

**Fix.** An unproven replica whose configuration has fewer than three voters, and fewer than `--replicas`, is treated as an
[emptied one is](former-voters-revive-group.md): its word counts only in a configuration that a confirmed table has not replaced.
A candidate or leader with enough voters drops that condition, so a replica that merely lags holds up nobody. The recovery vouches for the start in which it rebuilds.

| other way to few voters | |
|---|---|
| Raising `--replicas` | There is no such command. |
| Drains and removals | They are refused if too few nodes would be left, and a move adds before it removes. |
| A cluster founded on one or two nodes, and grown | No fix is possible. The copy has the same bytes, and hears the same silence, as a cluster that never grew. This needs `--replicas 1` or `2`. The manual states it. |
| A bucket of `--replicas 1` or `2` that has moved | Left alone: one disk is no minority there, and every restart would need the control group. |

**Test.** `FormerMembersFaultsTest`: four cases failed without the fix. One case each of `RecoveryFaultsTest` and `FullHeapTest` demanded that a rebuilt
control group's only voter restart unaided, which is this bug. They now trust its disk, as `status` advises.

**Cost.** Until a rebuilt control group has three voters again, each restart of one of them needs `node trust`, which `status` advises. Other rebuilt groups
wait for the control group after a restart, and below feature level 4 for `node trust`.
