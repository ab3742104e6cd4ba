# A node that is late behind its flapping zone loses its replicas to other zones

**Group.** A rule missed a path or another feature.

**Found by** a model tester, in one run on real processes, after [the fix for flapping zones](flapping-zone-is-emptied.md). No answer was wrong.

**How it showed.** Of three zones with two nodes each, one was paused for 4, 4 and 40 s. One of its nodes came back 36 s after the other, and its replicas went to the other zones.
When one of those was killed soon after, three of twelve buckets had no majority, and a scan failed.

**Cause.** The late node is given up 30 s after most of its zone is back. Its neighbour counts as flapping for a minute and takes no replicas, so repair puts two in one zone.

**Fix.** Repair uses a flapping node if another choice would give one zone a majority. To wait for it would leave two copies, and the loss of either zone would stop those too.

**Test.** `LateZoneNodeTest.soTheyDoIfTheZoneHasFlapped` failed without the fix.

**Cost.** If that node falls silent again, the copy goes elsewhere, and what was sent is wasted.

**Still open.** That copy then gives another zone two replicas, as before the fix. A model tester showed it with one more pause of 4 s. No fix was tried.
`LateZoneNodeTest.soTheyDoIfItsNeighbourFlapsAgainDuringTheRepair` is expected to fail.
