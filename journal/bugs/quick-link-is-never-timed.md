# A bench does not end while a quick link is busy

**Group.** Two cases were taken for one.

**Found by** a model tester's random runs, before the release (seed 1000000500107 at afdbb2ea). A bucket stayed benched for 300 s, though its third voter was proven and current. Nothing was lost, but a benched bucket stops if one of its pair dies.

**Cause.** A bench [ends only over a link that has just been timed](../laggards.md). A beat's echo is the time of the last beat heard, plus the time that it was held. Both nodes count in ticks, so on a quick link the echo can lie up to a tick in the future, and was then dropped as an earlier process's.
On an idle link a beat waits for a tick before it leaves, which hid this. On a busy one it leaves at once, and the ticks keep their phase, so every echo was dropped.

The dropping came with 74b1d409, and did no harm until benches began to depend on the timing, with f2c77dc2. The first suspect, sending entries to both followers at once, is not the cause.

**Fix.** An echo that is up to two ticks early counts as a round trip of 0.

**Test.** `LaggardTest.aBenchEndsOnABusyLinkThatIsQuickerThanATick`. Without the fix, all ten groups are still benched two seconds after the node could catch up. One case has the default tick and heartbeat, and reports every 500 ms. With the default 200 ms, the one run that was tried did not show it.
