# A node that is late behind its flapping zone loses its replicas to other zones

**Found by** a model tester, in one run on real processes, after [the fix for flapping zones](flapping-zone-is-emptied.md). No answer was wrong.

**How it showed.** Of three zones with two nodes each, one was paused for 4, 4 and 40 s. One of its nodes came back 36 s after the other, and its replicas went to the other zones.
When one of those was killed soon after, three of twelve buckets had no majority, and a scan failed.

**Cause.** The late node is given up 30 s after most of its zone is back. Its neighbour counts as flapping for a minute and takes no replicas, so repair puts two in one zone.

**Still open.** No fix was tried. Repair would have to wait for the neighbour, or use it though it flaps.

**Test.** `LateZoneNodeTest.soTheyDoIfTheZoneHasFlapped` is expected to fail. With only the long silence, the replicas stay in the zone.
