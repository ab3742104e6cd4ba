# A table that was created during its namesake's drop was read as empty in the old one's snapshots

**Group.** Late, repeated or concurrent work.

**Found by** a model tester, on real processes. The design had named the gap.

**How it showed.** One program dropped a table while another created it as soon as it could. In 15 of 15 rounds, a snapshot that had shown a key later showed none under that name. A backup of such a snapshot would have lacked the old table.

**Cause.** A table's `created` and `dropped` were timestamps that the operator's client took before it sent its order. Nodes serve the old table until they hear of the drop, which is later than both.

**Fix.** The control group takes a timestamp as either order arrives. A create first waits until the nodes have the drop of its name, as the drop's own answer does.

**Test.** `NamesakesTest.aTableIsYoungerThanEverySnapshotThatHasReadItsNamesake` and `ordersThatWereLongOnTheirWayAreDatedAsTheyArrive`.

**Cost.** One question to the oracle for each create or drop. The gap stays while a node of 0.7.0 leads the control group.
