# A rebuilt control group knew no `delete` before the last five sweeps

**Group.** A record was missing or forgotten.

**Found by** a model, by reading, during work on 0.4.0. It was a known issue.

**How it showed.** On real processes: a replica missed a `delete`, and 14 sweeps followed. The control group and the other two replicas were lost, and [all 1,000 keys came back](swept-keys-come-back.md).

**Cause.** Older jobs were only in the control group's archive, and a rebuilt one starts from a node's table.

**Fix.** Every node keeps a copy of the archive's jobs, and gets each with the version of the table that it leaves. So a table has all jobs up to its version, and never a deletion without
a rewind that had followed it by then. The rebuilt group takes them for its archive. Nothing new is logged by the control group, and clients get none of it.

Two ways lost, by reasoning. A surviving replica's archive may lack a later rewind, and there may be no survivor. More jobs in the table would only move the limit, and be in every delta.

**Test.** `LostSweepsFaultsTest.soDoesOneThatHasLeftTheTable`, which was expected to fail until now. Its neighbours have a rewind, a stop, later writes, a restart of all nodes and two lost control groups.
`LayoutTest` has nodes that skip versions. On real processes no key came back, with the table of a node that had joined after the `delete`.

**Cost.** `Table.retired`, from feature level 4: up to 1,024 jobs in each node's memory and checkpoint, and in the first page of a table for a new node. That is over 2 MB if all have the longest prefixes.
Jobs that left the table under an earlier build are not copied.
