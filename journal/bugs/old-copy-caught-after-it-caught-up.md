# A seed lost a majority after two old disks, three seconds apart

**Found by** seed 771 at 1d5bc8f4. It is open, and has no test, since a seed is exact only for its own commit.

**How it showed.** Node 1 came back with an old disk at 12.5 s, and was proven in all its groups. So the simulator gave node 5 an old disk at 14.8 s. Node 1 restarted on its current disk at 17.2 s, and was trusted at 19.2 s.
Within 2 s it counted as emptied, and four groups said that a majority was lost. No answer was wrong.

**Likely cause, from the trace and by reading.** In that run the simulator hides all evidence of a disk's age, by editing frames. But a control replica also holds the [marks](../marks.md) itself, and those cross no wire.
Node 1 seems to have met its own mark from before the first rollback once the control group had a leader again. A real node would have met that at its first start, and caught up as an old copy.

**What is not known.** Nobody has confirmed which check accused it, or whether a real cluster can get there, as with a start that is proven before it is vetted.
