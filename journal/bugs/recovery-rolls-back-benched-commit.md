# A recovery rolled back a commit that its survivor provably had

**Group.** A rule missed a path or another feature.

**Found by** a design study, in the simulator.

**How it showed.** One replica was lost and benched. A commit was acknowledged, and the leader was lost before the third replica heard that it was committed. `recover` rolled it back. Two independent losses nearly always come in this order.

**Cause.** A recovery [distrusts the end of a survivor's log](recovery-rolls-back-last-commit.md), since the other two replicas may have overruled it. But while the third is benched, every election and commit needs the survivor.

**Fix.** If the survivor is proven, one of a benched pair, and no vote is shared, the plan names its last entry as committed, and says that nothing is in doubt. If that holds for all lost buckets, they also keep telling the outcomes of older transactions.

The study decided this on the survivor, as it rebuilds. The plan is the better place: the operator is shown it beforehand, and it still holds if the survivor restarts in between, and so is no longer proven.

**Test.** `BenchedSurvivorTest` read the old value without the fix. The plant `recovery-believes-any-survivor` drops the conditions.
