# A zone that was away three times was emptied as it came back

**Group.** A rule missed a path or another feature.

**Found by** a model tester, in a recorded run under faults. No answer was wrong.

**How it showed.** Of three zones, one was paused three times for 14 s. On its return all buckets moved into the other two, so each had a majority in one zone. When one of those was killed, a scan timed out. One pause of 42 s moved nothing.

**Cause.** The silences of a flapping node add up towards its repair. A zone that is down is waited for, but only while its nodes are silent. So the sum took effect just when they were back.

**Fix.** A silence that most of the node's zone shares does not add up. It still counts towards `flapping`, so the node leads nothing.
To spare all flapping nodes of a mostly flapping zone lost: they stop flapping at different moments, and the last would be repaired.

A second model tester then found a sibling. Once most of a zone was back, its last silent node was given up at once, and its flapping neighbours took no replicas, so those went to the other zones.
Now a zone is waited for during one more grace period after most of it is back. At first that ended all waiting for a zone if `repair-millis` was 0, as a third tester saw; `aZoneIsWaitedForThoughASingleNodeIsNot` shows it.
The script still lost half of the zone's replicas after that, since the first node counted as down a moment before the second. So a zone is now waited for once most of it has been silent for half of `down-millis`.
At first such a short silence earned the grace period too, and a fourth tester saw a dead node go unrepaired while its neighbour paused now and then (`aDeadNodeIsRepairedThoughItsNeighbourPauses`).

**Test.** `theLastNodeOfAZoneThatComesBackHasItsOwnGracePeriod` fails without the second fix. `ZonesTest.aZoneThatKeepsComingBackKeepsItsReplicas` fails in all three cases without the fix. The tester's script now gets all keys.

**Cost.** A zone that flaps for ever is never emptied by itself. `node remove` does that. A node that does not return with its zone is repaired 30 s later. A dead one waits for up to `zone-repair-millis` while most of its zone is down again every 30 s.
