# A `delete` was done before any other node had heard of it

**Group.** A record was missing or forgotten.

**Found by** a model, by reading, during work on 0.4.0. It was a known issue, shown in the simulator.

**How it showed.** A `delete` returned, and at once the control group was lost with a bucket whose survivor had missed it. [The keys came back](swept-keys-come-back.md).

**Cause.** The rebuilt control group takes the newest table that is left. There the deletion still ran, so it might have been stopped, and was not repeated.

**Fix.** The control group's leader holds back its answers about jobs until all live nodes report a table with that end, for at most 2 s. What a recovery repeats is unchanged, so no other key can be deleted.

Two ways lost, by reasoning. To call the job running meanwhile would let a new `delete` join one that has ended. To wait without a bound would let one node that reports, but hears nothing, stop all orders about jobs.

**Test.** `LostSweepsFaultsTest.aDeletionOutlastsTheControlGroupToo`, which was expected to fail until now. `soDoesOneWhoseEndCouldReachNoOtherNode` has what is left, and is expected to fail.

**Cost.** A `delete` returns a report or two later, and 2 s later beside a node that has just died. Other orders about jobs wait with it, and once under each new leader. Not measured on real processes.
