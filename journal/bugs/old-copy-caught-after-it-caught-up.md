# A seed lost a majority after two old disks, three seconds apart

**Group.** The test was wrong.

**Found by** seed 771 at 1d5bc8f4. The fault was the simulator's.

**How it showed.** Node 1 came back with an old disk at 12.5 s, and was proven in all its groups. So the simulator gave node 5 an old disk at 14.8 s. Node 1 restarted on its current disk at 17.2 s, and was trusted at 19.2 s.
It then counted as emptied, and four groups said that a majority was lost. No answer was wrong.

**Cause.** In that run the simulator hid all evidence of a disk's age, by editing frames. So node 1's first start on the old disk never saw the [mark](../marks.md) against it, and no newer mark had been committed when the power failed.
At 19.2 s node 1 won the control group's election, and answered its own question, which crosses no wire. A replay with prints showed the accusation in `OldCopies.vet`, by a mark of the start at 6.2 s with batch 249, where the copy had 97.

**Can a real cluster get there?** Only by reasoning: a copy that no peer can tell may be proven while the control group is away, and be caught once that is back. It keeps its data and is refilled. Beside a second old disk that is a wait, as for any two.

**Fix.** The simulator's fault of an old disk now lasts until the control group has a mark of a later start (`OutdatedMarks`).

**Test.** `DiskLossTest`. Seed 771 passes at 1d5bc8f4 with that change, though on another course.
